-- A handler that leaves its object alone, and tries one write or call again after a sleep, keeps no one out.

local AGENT = [[return {
    push = function(self, event)
        local it = event.args
        local opts = { key = it.key, timeout_ms = 400 }
        while true do
            local ok = pcall(function()
                if it.calls then return world.call(it.id, "inc", nil, opts) end
                return { version = world.write(it.id, { add = { n = 1 } }, opts) }
            end)
            if ok then return world.read(it.id, { max_age_ms = 5000 }).state.n end
            world.sleep(50)
        end
    end,
    push_or_note = function(self, event)
        if pcall(world.write, event.args, { add = { n = 1 } }, { timeout_ms = 400 }) then return end
        world.sleep(50)
        local n = self.state.n
        world.write("near:cell", { add = { n = 1 } })
        world.write("near:cell", { add = { n = 1 } })
        self.state.n = n + 1
    end,
    bump = function(self, event) return world.write(event.args, { add = { n = 1 } }) end,
    call_twice = function() world.call("near:cell", "inc"); world.call("near:cell", "inc") end,
    look = function(self, event) return world.read(event.args, { fresh = true }).state.n end,
    inc = function(self) self.state.n += 1 end }]]

local function setup()
    sim.slow("far:cell", 0)
    sim.deploy("agent", AGENT)
    for _, id in { "near:agent", "near:cell", "far:cell" } do
        sim.spawn(id, { script = "agent", state = { n = 0 } })
    end
end

local function push(id: string, key: number, calls: boolean): any
    return sim.start("near:agent", "push", { args = { id = id, key = `push {key}`, calls = calls } })
end

for _, calls in { false, true } do
    test(`loops around a {if calls then "call" else "write"} run side by side`, function()
        setup()
        sim.slow("far:cell", 40)
        local began, pending = sim.now(), {}
        for key = 1, 20 do
            pending[key] = push("far:cell", key, calls)
        end
        for key, one in pending do
            assert(sim.wait(one) >= key, "it has not seen its own change")
        end
        assert(sim.now() - began < 300, `they took {sim.now() - began} ms`)
        expect(sim.get("far:cell").state.n, 20)
    end)

    test(`a loop around a {if calls then "call" else "write"} to a failed shard delays no one, and applies once`, function()
        setup()
        sim.wait(push("far:cell", 1, calls))
        sim.cut("far:cell")
        push("far:cell", 2, calls)
        for key = 3, 8 do
            local began = sim.now()
            sim.wait(push("near:cell", key, calls))
            sim.send("near:agent", "look", { args = "near:cell" })
            assert(sim.now() - began < 50, `they took {sim.now() - began} ms`)
            sim.advance(100)
        end
        sim.crash("near:agent")
        sim.advance(2000)
        sim.heal()
        sim.advance(3000)
        expect({ sim.get("far:cell").state.n, #sim.failed("near:agent") }, { 2, 0 })
    end)
end

test("after its sleep such a handler holds its object like any other", function()
    setup()
    sim.cut("far:cell")
    local pending = sim.start("near:agent", "push_or_note", { args = "far:cell" })
    for _ = 1, 600 do
        sim.start("near:agent", "inc")
        sim.advance(1)
    end
    sim.wait(pending)
    expect(sim.get("near:agent").state.n, 601)
end)

test("a reader that waits behind a stream of letters to a failed shard keeps no one out", function()
    setup()
    sim.cut("far:cell")
    for key = 1, 80 do
        push("far:cell", key, false)
        sim.start("near:agent", "look", { args = "far:cell" })
        sim.advance(70)
        local began = sim.now()
        sim.send("near:agent", "look", { args = "near:cell" })
        assert(sim.now() - began < 50, `look {key} took {sim.now() - began} ms`)
    end
end)

test("letters that time out do not teach their object to outwait the next", function()
    setup()
    sim.cut("far:cell")
    for _ = 1, 50 do
        sim.start("near:agent", "bump", { args = "far:cell" })
        sim.advance(100)
    end
    sim.start("near:agent", "call_twice")
    sim.advance(300)
    local began = sim.now()
    sim.send("near:agent", "bump", { args = "near:cell" })
    assert(sim.now() - began < 50, `it took {sim.now() - began} ms`)
end)
