-- As in bug 400, a healthy owner's answers take over half of the timeout. But this turn also trades.

local function race(field: string, after_ms: number, trips_ms: { number }?)
    local read_ms, trade_ms = table.unpack(trips_ms or { 600, 60 })
    sim.deploy("cell", [[return {
        run = function(self)
            local seen = self.state.n
            world.all({
                function() world.read("sky:x", { fresh = true, timeout_ms = 1000 }) end,
                function() world.trade({ with = "sea:ada", give = { coins = 1 } }) end,
            })
            self.state.seen = seen
        end,
    }]])
    sim.spawn("near:cell", { script = "cell", state = { n = 0, other = 0 }, items = { coins = 1 } })
    for id, ms in { ["sky:x"] = read_ms, ["sea:ada"] = trade_ms } do
        sim.spawn(id)
        sim.slow(id, ms)
    end
    local pending = sim.start("near:cell", "run")
    sim.advance(after_ms)
    sim.write("near:cell", { add = { [field] = 1 } })
    local worked, failure = pcall(sim.wait, pending)
    if not worked then
        error(`the handler ended with {failure.code}`)
    end
end

test("a fresh read beside a trade outlasts a write to another field", function()
    race("other", 100)
end)

for _, after_ms in { 30, 100, 300, 450, 580 } do
    test(`and one write after {after_ms} ms to the field that its turn has read`, function()
        race("n", after_ms)
    end)
end

-- The vote wakes the turn while the first fetch is out, and the second cannot leave until that has come.
for _, trips_ms in { { 700, 120 }, { 900, 120 }, { 900, 400 } } do
    test(`and one that is found after {trips_ms[2]} ms, during a fetch of {trips_ms[1]} ms`, function()
        race("n", 100, trips_ms)
    end)
end
