-- A cheque's expiry does not come between its debit and its credit.

local CHEQUE = [[
local cheque = {}
function cheque._init(self)
    world.after(1000, "_expire")
end
function cheque.cash(self)
    LOCK
    if self.state.cashed then
        return "cashed already"
    end
    self.state.cashed = true
    local from, to, gold = self.state.from, self.state.to, self.state.gold
    world.call(from, "add", -gold)
    world.call(to, "add", gold)
    return "cashed"
end
function cheque._expire(self)
    LOCK
    world.destroy()
end
return cheque
]]

local function gold_in_all(first_line)
    sim.deploy("purse", "return { add = function(self, event) self.state.gold += event.args end }")
    sim.deploy("cheque", (string.gsub(CHEQUE, "LOCK", first_line)))
    sim.spawn("north:purse", { script = "purse", state = { gold = 100 } })
    sim.spawn("south:purse", { script = "purse", state = { gold = 100 } })
    sim.slow("north:purse", 100)
    sim.spawn("hill:cheque", { script = "cheque", state = { from = "north:purse", to = "south:purse", gold = 40 } })
    sim.advance(950)
    print(pcall(sim.send, "hill:cheque", "cash"))
    sim.advance(3000)
    return sim.get("north:purse").state.gold + sim.get("south:purse").state.gold
end

test("the gold that is taken arrives", function()
    expect(gold_in_all(""), 200)
end)

test("control: with a lock", function()
    expect(gold_in_all('world.lock("cheque")'), 200)
end)
