-- A view of `self` shows every field, so a write that is made from one of them need not have seen another's change.

local function count(name: string, body: string, start: number?, is_right: boolean?)
    test(name, function()
        sim.deploy("tally", string.format([[
            local function view(self) return world.read(self.id).state end
            return { add = function(self) world.write("far:book", { add = { n = 1 } }); %s end }]], body))
        sim.spawn("far:book")
        sim.spawn("hall:tally", { script = "tally", state = { n = start, step = 1, card = { n = start or 0 } } })
        local pending, served = {}, 0
        for index = 1, 3 do
            pending[index] = sim.start("hall:tally", "add")
        end
        for _, one in pending do
            served += if pcall(sim.wait, one) then 1 else 0
        end
        local state = sim.get("hall:tally").state
        expect((state.n or 0) + state.card.n, served)
        expect(served == 3, is_right == true)
    end)
end

for how, look in { ["a view"] = "world.read(self.id).state", ["a helper's view"] = "view(self)", ["a copy"] = "table.clone(self.state)" } do
    local function case(name: string, body: string, start: number?, is_right: boolean?)
        count(`{name}, by {how}`, (string.gsub(body, "LOOK", look)), start, is_right)
    end
    case("another field is no second look", "local n = self.state.n; world.sleep(100); self.state.n = n + LOOK.step", 0)
    case("nor is it inside a table", "local n = self.state.card.n; world.sleep(100); self.state.card.n = n + LOOK.step", 0)
    case("nor after a first look at all fields", "local n = LOOK.n; world.sleep(100); self.state.n = n + LOOK.step", 0)
    case("a field that the first look lacked is guarded", "local n = LOOK.n or 0; world.sleep(100); print(LOOK.step); self.state.n = n + 1")
    case("so is one that the handler had cleared", "self.state.n = nil; local n = LOOK.n or 0; world.sleep(100); self.state.n = n + 1")
    case("a write from the second look alone is right", "assert(LOOK.n < 9); world.sleep(100); self.state.n = LOOK.n + 1", 0, true)
    case("so it is if the first lacked the field", "assert(LOOK.step); world.sleep(100); self.state.n = (LOOK.n or 0) + 1", nil, true)
    case("so it is if the first is only returned", "local n = LOOK.n; world.sleep(100); self.state.n = LOOK.n + 1; return n", 0, true)
    case("so it is in a loop", "for i = 1, 2 do local n = LOOK.n; if i == 2 then self.state.n = n + 1 else world.sleep(100) end end", 0, true)
end
