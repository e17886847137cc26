-- As in bug 400, a healthy owner's answers take over half of the timeout. But this turn also trades.

local known_bug = require("./known_bug")

local function race(field: string)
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
    for id, ms in { ["sky:x"] = 600, ["sea:ada"] = 60 } do
        sim.spawn(id)
        sim.slow(id, ms)
    end
    local pending = sim.start("near:cell", "run")
    sim.advance(100)
    sim.write("near:cell", { add = { [field] = 1 } })
    local worked, failure = pcall(sim.wait, pending)
    if not worked then
        error(`the handler ended with {failure.code}`)
    end
end

test("a fresh read beside a trade outlasts a write to another field", function()
    race("other")
end)

test("and one write to the field that its turn has read", known_bug(423, "ended with timeout", function()
    race("n")
end))
