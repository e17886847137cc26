-- A value that crosses branches of `world.all` is guarded like any other. The count ends at 2, or one of the two gets `conflict`.

local BANK = [[
local cards = world.store("cards")
local bank = {}

function bank.agree() end

function bank.add(self)
    self.state.n += 1
end

function bank.add_to_new_card()
    local card = cards:get("bo")
    cards:set("bo", { n = (if card then card.n else 0) + 1 })
end

function bank.open()
    cards:set("ada", { n = 0 })
end

-- Two branches, and no rival.

function bank.two_branches_on_a_field(self)
    world.all({ function()
        local n = self.state.card.n
        world.sleep(20)
        self.state.card.n = n + 1
    end, function()
        world.sleep(10)
        self.state.card = { n = self.state.card.n + 1 }
    end })
end

function bank.two_branches_on_a_card()
    world.all({ function()
        local n = cards:get("ada").n
        world.sleep(20)
        cards:get("ada").n = n + 1
    end, function()
        world.sleep(10)
        cards:set("ada", { n = cards:get("ada").n + 1 })
    end })
end

function bank.two_branches_and_a_trade(self)
    world.all({ function()
        local n = self.state.n
        world.trade({ with = "b:hall", give = { coins = 1 } })
        self.state.n = n + 1
    end, function()
        self.state.n += 1
    end })
end

-- One rival, during the sleep.

function bank.read_and_write_in_one_branch(self)
    world.call("b:hall", "agree")
    local n = self.state.n
    world.sleep(100)
    self.state.n = n + 1
end

function bank.read_in_one_all_and_write_in_the_next()
    local n = world.all({ function()
        local card = cards:get("bo")
        return if card then card.n else 0
    end, function() return world.read("b:hall") end })[1]
    world.sleep(100)
    world.all({ function()
        local card = cards:get("bo")
        if card then card.n = n + 1 else cards:set("bo", { n = n + 1 }) end
    end, function() return world.read("b:hall") end })
end

function bank.write_in_an_inner_branch(self)
    world.call("b:hall", "agree")
    world.all({ function()
        local n = self.state.n
        world.all({ function()
            world.sleep(100)
            self.state.n = n + 1
        end, function()
            world.sleep(70)
            print(self.state.n)
        end })
    end, function() end })
end

return bank
]]

local function play(handler, rival, count)
    sim.deploy("bank", BANK)
    sim.spawn("b:hall", { script = "bank" })
    sim.spawn("a:bank", { script = "bank", state = { n = 0, card = { n = 0 } }, items = { coins = 1 } })
    sim.send("b:hall", "agree")
    sim.send("a:bank", "open")
    local pending = sim.start("a:bank", handler)
    if rival then
        sim.advance(40)
        sim.send("a:bank", rival)
    end
    local ok, problem = pcall(sim.wait, pending)
    expect(ok or problem.code == "conflict", true)
    expect(count(sim.get("a:bank").state, sim.store("a:bank", "cards")), if ok then 2 else 1)
end

test("control: two branches add to a table in the state", function()
    play("two_branches_on_a_field", nil, function(state)
        return state.card.n
    end)
end)

test("two branches add to a table in a store", function()
    play("two_branches_on_a_card", nil, function(_, cards)
        return cards.ada.n
    end)
end)

test("two branches add to a field, and one trades in between", function()
    play("two_branches_and_a_trade", nil, function(state)
        return state.n
    end)
end)

test("control: a rival adds during a sleep", function()
    play("read_and_write_in_one_branch", "add", function(state)
        return state.n
    end)
end)

test("a rival makes the card between one world.all and the next", function()
    play("read_in_one_all_and_write_in_the_next", "add_to_new_card", function(_, cards)
        return cards.bo.n
    end)
end)

test("a rival adds while an inner branch sleeps, and its sibling looks", function()
    play("write_in_an_inner_branch", "add", function(state)
        return state.n
    end)
end)

for name, place in { field = "self.state.n", table = "self.state.card.n", key = 'cards:get("ada").n' } do
    for _, before in { "", 'world.call("b:hall", "agree")' } do
        test(`a branch trades between its read and its write of a {name}, after "{before}", and both additions count`, function()
            sim.deploy("bank", string.format([[local cards = world.store("cards")
                return { agree = function() end, _init = function() cards:set("ada", { n = 0 }) end, run = function(self)
                    %s
                    world.all({ function()
                        local n = %s
                        world.trade({ with = "b:hall", give = { coins = 1 } })
                        %s = n + 1
                    end, function() %s += 1 end })
                    return %s
                end }]], before, place, place, place, place))
            sim.spawn("b:hall", { script = "bank" })
            sim.spawn("a:bank", { script = "bank", state = { n = 0, card = { n = 0 } }, items = { coins = 5 } })
            expect({ sim.send("a:bank", "run"), sim.get("b:hall").items }, { 2, { coins = 1 } })
        end)
    end
end
