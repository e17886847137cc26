-- A footprint of very many names stands for them by all of the state, and still keeps rivals out.

test("a large claim covers the fields that it has read, and every other", function()
    sim.deploy("probe", [[return {
        go = function(self)
            for round = 1, 20 do world.call(self.id, "_look", round) end
            world.call("far:probe", "nap")
            return self.state.late
        end,
        _look = function(self, event)
            for at = 1, 100 do local _ = self.state["k" .. event.args .. "-" .. at] end
        end,
        nap = function() world.sleep(1000) end,
        set = function(self) self.state.late = true end }]])
    sim.spawn("near:probe", { script = "probe" })
    sim.spawn("far:probe", { script = "probe" })
    local holder = sim.start("near:probe", "go")
    sim.advance(500)
    sim.send("near:probe", "set")
    expect(sim.wait(holder), nil)
end)
