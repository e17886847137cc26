-- A handler sets a timer, sends or spawns, before its call or after it, while a rival runs.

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

local SEAT = [[
    function it.first(self) self.state.holder = "ada"; world.call("far:log", "note"); %s end
    function it.rival(self) %s; return self.state.holder end
    function it._expire(self) self.state.holder = nil end]]

test("a timer that is set after a call is there for a rival to cancel", function()
    local answer, state = race(string.format(SEAT, 'world.after(2000, "_expire")', 'world.cancel("_expire")'))
    assert(answer == state.holder, "the seat went after it was confirmed")
end)

test("a watch that is set after a call is there for a rival to end", function()
    local answer, state = race([[
        function it.first(self) self.state.target = "far:sign"; world.call("far:log", "note"); world.watch("far:sign", "_seen") end
        function it.rival(self) local target = self.state.target; world.unwatch("far:sign"); self.state.target = nil; return target end
        function it._seen(self) self.state.seen += 1 end]])
    sim.wait(sim.start("far:sign", "show", { args = 3 }))
    sim.advance(2000)
    assert(answer == nil or sim.get("hall:it").state.seen == state.seen, "the sign is still watched")
end)

for name, ms in { ["is cancelled"] = 2000, fires = 10 } do
    test(`a timer {name} only after the handler that set it`, function()
        local _, state = race(string.format([[
            function it.first(self) world.after(%d, "_close"); world.call("far:log", "note"); self.state.open = true end
            function it.rival(self) self.state.open = false; world.cancel("_close") end
            function it._close(self) self.state.open = false end]], ms))
        assert(not state.open, "the door is open for good")
    end)
end

test("a rival that comes too late to cancel a timer sees what its handler did", function()
    local answer, state = race([[
        function it.first(self) self.state.holder = "ada"; world.after(0, "_expire") end
        function it.rival(self) world.cancel("_expire"); return self.state.holder end
        function it._expire(self) world.call("far:log", "note"); self.state.holder = nil end]])
    assert(answer == state.holder, "the seat went after it was confirmed")
end)

test("a rival's send does not pass one that is made after a call", function()
    race([[
        function it.first(self) self.state.price = 1; world.call("far:log", "note"); world.send("far:sign", "show", 1) end
        function it.rival(self) self.state.price = 2; world.send("far:sign", "show", 2) end]])
    assert(sim.get("far:sign").state.price == sim.get("hall:it").state.price, "the sign is old")
end)

test("a rival does not meet a spawn before its record", function()
    local answer = race([[
        function it.first(self)
            if self.state.guard then return "has one" end
            local id = world.spawn({ name = "guard" })
            world.call("far:log", "note")
            self.state.guard = id
        end
        function it.rival(self) local worked, got = pcall(it.first, self); return if worked then got else got.code end]])
    assert(answer == "has one", `it got {answer}`)
end)

-- A first fix of these bugs failed what follows.
local CALL = 'world.call(event.args.to, "receive")'
local COUNT = "self.state.seen += 1"

for name, body in {
    ["count, call and set a timer"] = `{COUNT}; {CALL}; world.after(9000, "_stop", nil, \{ id = event.args.n })`,
    ["set one timer, call and count"] = `world.after(9000, "_stop"); {CALL}; {COUNT}`,
    ["set a timer, call and cancel it"] = `world.after(9000, "_stop"); {CALL}; world.cancel("_stop")`,
    ["count, call and send"] = `{COUNT}; {CALL}; world.send("far:sign", "show", 1)`,
} do
    test(`crowds on two objects that {name} call each other, and all are served`, function()
        local ids, pending = { "hall:it", "west:it" }, {}
        sim.slow(ids[1], 20)
        sim.slow(ids[2], 20)
        open(`function it.go(self, event) {body} end\nfunction it._stop() end\n`
            .. `function it.receive(self) {COUNT}; world.cancel("_stop") end`)
        sim.spawn(ids[2], { script = "it", state = { seen = 0 } })
        for n = 1, 60 do
            pending[n] = sim.start(ids[n % 2 + 1], "go", { args = { n = n, to = ids[2 - n % 2] } })
        end
        for _, one in pending do
            sim.wait(one)
        end
        local counts = if body:find(COUNT, 1, true) then 2 else 1
        expect({ sim.get(ids[1]).state.seen, sim.get(ids[2]).state.seen }, { 30 * counts, 30 * counts })
    end)
end
