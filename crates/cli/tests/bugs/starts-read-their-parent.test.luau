-- A garden counts a flower and spawns it in one turn. The flower's `_init` reads the garden.

for name, opts in { ["a fresh read"] = "{ fresh = true }", ["any other read"] = "nil" } do
    test(`{name} by a new object holds the turn that made it`, function()
        sim.deploy("garden", [[return { plant = function(self)
            self.state.planted += 1
            return world.spawn({ name = "rose", script = "flower" })
        end }]])
        sim.deploy("flower", `return \{ _init = function(self) self.state.saw = world.read("near:garden", {opts}).state.planted end }`)
        sim.spawn("near:garden", { script = "garden", state = { planted = 0 } })
        local flower = sim.send("near:garden", "plant")
        sim.advance(500)
        expect(sim.get(flower).state.saw, 1)
    end)
end
