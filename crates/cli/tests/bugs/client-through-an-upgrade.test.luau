-- Bug 1101.

test("an event that has waited for an upgrade names its client to the new code", function()
    sim.deploy("desk", [[return {
        poke = function() end,
        linger = function(self)
            self.state.n = 1
            world.sleep(90000)
        end,
    }]])
    sim.spawn("town:desk", { script = "desk" })
    sim.start("town:desk", "linger")
    sim.advance(100)
    sim.deploy("desk", [[return {
        state_version = 2,
        _upgrade = function() end,
        poke = function() end,
        has_client = function(_, event) return event.client ~= nil end,
    }]])
    sim.advance(500)
    sim.send("town:desk", "poke")
    sim.advance(88500)
    expect(sim.send("town:desk", "has_client"), true)
end)
