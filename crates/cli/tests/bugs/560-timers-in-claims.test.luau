-- A handler's timers and watches are part of its object, before its call and after it.

local known_bug = require("./known_bug")

local PEER = [[return {
    note = function(_, event) world.sleep(event.args or 1200) end,
    show = function(self, event) self.state.price = event.args end }]]

local function open(handlers: string)
    sim.deploy("peer", PEER)
    sim.deploy("it", `local it = \{}\n{handlers}\nreturn it`)
    sim.spawn("far:log", { script = "peer" })
    sim.spawn("far:sign", { script = "peer" })
    sim.spawn("hall:it", { script = "it", state = { seen = 0 } })
end

-- The rival comes during the first handler's call. Returns its answer, and the state once all is at rest.
local function race(handlers: string, crashes: boolean?): (any, any)
    open(handlers)
    local first = sim.start("hall:it", "first")
    sim.advance(40)
    if crashes then
        sim.crash("hall:it")
    end
    local answer = sim.wait(sim.start("hall:it", "rival"))
    sim.wait(first)
    sim.advance(5000)
    return answer, sim.get("hall:it").state
end

-- The first is on the whitelist, and the others take the gate.
local STYLES = {
    plainly = "%s",
    ["in a loop"] = "for _ = 1, #self.id - 6 do %s end",
    ["in a pcall"] = "pcall(function() %s end)",
}

for style, form in STYLES do
    for how, crashes in { [""] = false, [", and the owner crashes"] = true } do
        for name, plan in {
            ["a timer"] = { 'world.after(2000, "_expire")', 'world.cancel("_expire")' },
            ["a timer with an id"] = { 'world.after(2000, "_expire", 1, { id = "a" })', 'world.cancel("_expire", "a")' },
            ["a timer with no name"] = { 'world.after(2000, "_expire", 1)', 'world.cancel("_expire")' },
            ["a repeating timer"] = { 'world.every(2000, "_expire")', 'world.cancel("_expire")' },
        } do
            test(`{name} that is set {style} after a call is there for a rival to cancel{how}`, function()
                local answer, state = race(string.format([[
                    function it.first(self) self.state.holder = "ada"; world.call("far:log", "note"); %s end
                    function it.rival(self) %s; return self.state.holder end
                    function it._expire(self) self.state.holder = nil end]], string.format(form, plan[1]), plan[2]), crashes)
                expect({ answer, state.holder }, { "ada", "ada" })
            end)

            test(`a rival cancels {name} that is set {style} before a call only once that is recorded{how}`, function()
                local _, state = race(string.format([[
                    function it.first(self) %s; world.call("far:log", "note"); self.state.open = true end
                    function it.rival(self) self.state.open = false; %s end
                    function it._expire(self) self.state.open = false end]], string.format(form, plan[1]), plan[2]), crashes)
                expect(state.open, false)
            end)
        end
    end

    for name, plan in {
        ["a timer"] = 'world.after(10, "_close")',
        ["a timer with no name"] = 'world.after(10, "_close", 1)',
        ["a watch"] = 'world.watch("far:sign", "_close")',
    } do
        test(`{name} that is set {style} runs after the handler that set it`, function()
            local _, state = race(string.format([[
                function it.first(self) %s; world.call("far:log", "note"); self.state.open = true end
                function it.rival() end
                function it._close(self) self.state.open = false end]], string.format(form, plan)))
            expect(state.open, false)
        end)
    end
end

test("a watch that is set after a call is there for a rival to end", function()
    race([[
        function it.first(self) self.state.is_on = true; world.call("far:log", "note"); world.watch("far:sign", "_seen") end
        function it.rival(self) self.state.is_on = false; world.unwatch("far:sign") end
        function it._seen(self, event) self.state.price = event.view.state.price end]])
    sim.write("far:sign", { set = { price = 3 } })
    sim.advance(1000)
    expect(sim.get("hall:it").state.price, nil)
end)

local EXPIRY = [[
    function it.first(self) self.state.holder = "ada"; world.after(0, "_expire"%s) end
    function it.rival(self) world.cancel("_expire"); return self.state.holder end
    function it._expire(self) world.call("far:log", "note"); self.state.holder = nil end]]

test("a rival that comes too late to cancel a timer sees what its handler did", function()
    local answer, state = race(string.format(EXPIRY, ""))
    expect(answer, state.holder)
end)

test("so does one that cancels a timer with no name", known_bug(561, "the seat went", function()
    local answer, state = race(string.format(EXPIRY, ", 1"))
    assert(answer == state.holder, "the seat went after it was confirmed")
end))

test("a rival's send does not pass one that is made after a call", known_bug(560, "the sign is old", function()
    race([[
        function it.first(self) self.state.price = 1; world.call("far:log", "note"); world.send("far:sign", "show", 1) end
        function it.rival(self) self.state.price = 2; world.send("far:sign", "show", 2) end]])
    assert(sim.get("far:sign").state.price == sim.get("hall:it").state.price, "the sign is old")
end))

test("a rival does not meet a spawn before its record", known_bug(561, "exists", function()
    local answer = race([[
        function it.first(self)
            if self.state.guard then return "has one" end
            local id = world.spawn({ name = "guard" })
            world.call("far:log", "note")
            self.state.guard = id
        end
        function it.rival(self) local worked, got = pcall(it.first, self); return if worked then got else got.code end]])
    assert(answer == "has one", `it got {answer}`)
end))

for name, body in {
    ["read, call and set a timer"] = 'local ms = self.state.seen; world.call("far:log", "note", 100); world.after(ms, "_stop", nil, { id = event.args })',
    ["set a timer of their own, call and count"] = 'world.after(9000, "_stop", nil, { id = event.args }); world.call("far:log", "note", 100); self.state.n = (self.state.n or 0) + 1',
    ["set a timer with no name, call and count"] = 'world.after(9000, "_stop", 1); world.call("far:log", "note", 100); self.state.n = (self.state.n or 0) + 1',
    ["set one timer, call and return"] = 'world.after(9000, "_stop"); return world.call("far:log", "note", 100)',
} do
    test(`handlers that {name} run side by side`, function()
        open(`function it.go(self, event) {body} end\nfunction it._stop() end`)
        local pending, began = {}, sim.now()
        for index = 1, 20 do
            pending[index] = sim.start("hall:it", "go", { args = index })
        end
        for _, one in pending do
            sim.wait(one)
        end
        expect(sim.now() - began < 300, true)
    end)
end
