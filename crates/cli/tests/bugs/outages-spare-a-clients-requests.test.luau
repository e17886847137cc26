-- While a callee's shard stays down, its callers hold up neither their client's later requests nor their object's line.

local RELAY = [[return {
    set = function(self) self.state.sets += 1 end,
    push = function()
        while not pcall(world.write, "far:relay", { add = { sets = 1 } }, { timeout_ms = 400, key = "once" }) do
            world.sleep(50)
        end
    end,
    twice = function() for _ = 1, 2 do world.write("mid:relay", { add = { sets = 1 } }) end end,
    write = function() world.write("far:relay", { add = { sets = 1 } }, { timeout_ms = 8000 }) end,
    look = function() world.read("far:relay", { fresh = true }) end,
    greet = function(self) self.state.calls += 1; world.call("mid:relay", "nothing") end,
    nothing = function() end,
}]]

local function cut_off()
    sim.slow("far:relay", 60)
    sim.deploy("relay", RELAY)
    for _, id in { "near:relay", "mid:relay", "far:relay" } do
        sim.spawn(id, { script = "relay", state = { calls = 0, sets = 0 } })
    end
    sim.cut("far:relay")
end

local function time_of(request: (...any) -> ...any, ...: any): number
    local began = sim.now()
    request(...)
    return sim.now() - began
end

test("a reader that has stood behind a question keeps no one back while it waits for its target", function()
    cut_off()
    for _, name in { "write", "greet", "look" } do
        sim.start("near:relay", name)
    end
    expect(time_of(sim.send, "near:relay", "set") < 100, true)
end)

test("handlers that keep asking do not make their object's line seem slow", function()
    cut_off()
    for _ = 1, 4 do
        sim.start("near:relay", "push")
        sim.advance(110)
    end
    for _, size in { 2, 2, 2, 2, 2, 2, 70 } do
        sim.advance(3000)
        local crowd = {}
        for at = 1, size do
            crowd[at] = sim.start("near:relay", "twice")
        end
        for _, pending in crowd do
            sim.wait(pending)
        end
    end
end)
