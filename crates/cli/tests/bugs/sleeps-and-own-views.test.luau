-- A view of `self` shows every field, so a write that is made from one of them need not have seen another's change.

local sleepers = require("./sleepers")

local function count(name: string, body: string, start: number?, is_right: boolean?)
    test(name, function()
        local source = string.format([[
            local function view(self) return world.read(self.id).state end
            return { add = function(self) world.write("far:book", { add = { n = 1 } }); %s end }]], body)
        if not is_right then
            return sleepers.expect_refusal(source)
        end
        sim.deploy("tally", sleepers.with_hold(source, false))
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
        expect(served, 3)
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
    case("so is one that only a middle look lacked", "print(LOOK.step); world.sleep(5); local n = LOOK.n or 0; world.sleep(100); self.state.n = n + LOOK.step")
    case("a first look counts in a test", "local old = LOOK; world.sleep(100); if old.n == 0 then self.state.n = LOOK.step else error(0) end", 0)
    case("and in a table", "local old = {}; old.n = LOOK.n; world.sleep(100); self.state.n = old.n + LOOK.step", 0)
    case("and in a list", "local old = {}; table.insert(old, LOOK.n); world.sleep(100); self.state.n = old[1] + LOOK.step", 0)
    case("and in an upvalue", "local n; pcall(function() n = LOOK.n end); world.sleep(100); self.state.n = n + LOOK.step", 0)
    case("and from a branch", "local old = world.all({ function() return LOOK.n end }); world.sleep(100); self.state.n = old[1] + LOOK.step", 0)
    case("a write from the second look alone is right", "assert(LOOK.n < 9); world.sleep(100); self.state.n = LOOK.n + 1", 0, true)
    case("so it is if the first lacked the field", "assert(LOOK.step); world.sleep(100); self.state.n = (LOOK.n or 0) + 1", nil, true)
    case("so it is if the first is only returned", "local n = LOOK.n; world.sleep(100); self.state.n = LOOK.n + 1; return n", 0, true)
    case("so it is in a loop", "for i = 1, 2 do local n = LOOK.n; if i == 2 then self.state.n = n + 1 else world.sleep(100) end end", 0, true)
end

-- A rival makes the field `n` during the handler's first sleep.
local function after_new_field(body: string): any
    sim.deploy("tally", string.format([[return {
        go = function(self) world.write("far:book", { add = { n = 1 } }); %s end,
        add = function(self) self.state.n = 10 end }]], body))
    sim.spawn("far:book")
    sim.spawn("hall:tally", { script = "tally", state = { a = 5 } })
    local pending = sim.start("hall:tally", "go")
    sim.advance(60)
    sim.send("hall:tally", "add")
    sim.wait(pending)
    return sim.get("hall:tally").state
end

for name, sweep in {
    ["removes large fields"] = { "if value > 7 then self.state[key] = nil end", { a = 5 } },
    ["caps them"] = { "if value > 7 then self.state[key] = 7 end", { a = 5, n = 7 } },
} do
    test(`a sweeper that {name} takes one that is new since its last round`, function()
        expect(after_new_field(`for _ = 1, 2 do for key, value in self.state do {sweep[1]} end; world.sleep(100) end`), sweep[2])
    end)
end

for name, use in {
    emits = "world.emit(key, value)",
    sends = 'world.send("far:book", "note", { key, value })',
    ["only names"] = "print(key)",
} do
    for field, again in { ["a new field"] = "nil", ["a changed one"] = "0" } do
        test(`so does one that {name} {field}, and clears it`, function()
            local round = `for key, value in self.state do {use}; self.state[key] = {again} end`
            local state = after_new_field(`self.state.n = {again}; for _ = 1, 2 do {round}; world.sleep(100) end`)
            expect(state.n or 0, 0)
        end)
    end
end

test("so does one that spares a field", function()
    expect(after_new_field([[for _ = 1, 2 do
        for key, value in self.state do if key ~= "a" then world.emit(key, value); self.state[key] = nil end end
        world.sleep(100) end]]), { a = 5 })
end)

test("so does one that counts what it clears", function()
    expect(after_new_field([[for _ = 1, 2 do
        local sum = 0
        for key, value in self.state do sum += value; self.state[key] = nil end
        world.emit("sum", sum); world.sleep(100) end]]), {})
end)

test("so does one that drains a field by its name", function()
    expect(after_new_field('for _ = 1, 2 do world.emit("n", self.state.n); self.state.n = 0; world.sleep(100) end').n, 0)
end)

for name, body in {
    ["one round uses a field, and the next clears it"] = [[for round = 1, 2 do
        local n = self.state.n
        if round == 1 then world.emit("n", n) else self.state.n = 0 end
        world.sleep(100) end]],
    ["it is a loop over the state"] = [[self.state.n = 1; for round = 1, 2 do
        for key, value in self.state do if round == 1 then world.emit(key, value) else self.state[key] = nil end end
        world.sleep(100) end]],
} do
    test(`a rival's value is not cleared unused if {name}`, function()
        sleepers.expect_refusal(`return \{ go = function(self) {body} end }`)
    end)
end

test("a sweep is refused if a check comes before its sleep", function()
    expect_error("invalid", after_new_field, [[if self.state.n then return end; world.sleep(100)
        for key, value in self.state do world.emit(key, value); self.state[key] = nil end]])
end)

test("a field that the first of two loops lacked is guarded", function()
    expect_error("invalid", after_new_field, [[
        local old = {}
        for key, value in self.state do old[key] = value end
        world.sleep(100)
        for key in self.state do print(key) end
        self.state.n = (old.n or 0) + 1]])
end)
