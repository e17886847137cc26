local known_bug = require("./known_bug")

local CELL = [[return {
    compare = function(self)
        local n = self.state.n
        for _ = 1, 5 do world.read("far:cell", { fresh = true }) end
        return n
    end,
    push = function() return (pcall(world.write, "near:cell", { add = { n = 1 } }, { timeout_ms = 400 })) end }]]

test("a reader that changes nothing does not have a write time out", known_bug(3302, "it timed out", function()
    sim.slow("far:cell", 100)
    sim.deploy("cell", CELL)
    for _, id in { "near:cell", "near:agent", "far:cell" } do
        sim.spawn(id, { script = "cell", state = { n = 0 } })
    end
    sim.start("near:cell", "compare")
    for _ = 1, 4 do
        sim.advance(150)
        assert(sim.send("near:agent", "push") and sim.send("near:agent", "push"), "it timed out")
    end
end))
