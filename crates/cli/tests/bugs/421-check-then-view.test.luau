-- Two handlers check that a prize is free, sleep, and name the winner from another field of a view.

local known_bug = require("./known_bug")

local function winners(value: string): number
    sim.deploy("prize", string.format([[return { claim = function(self)
        world.write("far:book", { add = { n = 1 } })
        if self.state.winner then error("taken") end
        world.sleep(100)
        self.state.winner = %s
    end }]], value))
    sim.spawn("far:book")
    sim.spawn("hall:prize", { script = "prize", state = { leader = "ada" } })
    local count = 0
    for _, pending in { sim.start("hall:prize", "claim"), sim.start("hall:prize", "claim") } do
        count += if pcall(sim.wait, pending) then 1 else 0
    end
    return count
end

test("one wins if the write is made from another field", function()
    expect(winners("self.state.leader"), 1)
end)

test("and if it is made from that field of a view", known_bug(421, "expected 1, got 2", function()
    expect(winners("world.read(self.id).state.leader"), 1)
end))
