-- A healthy owner's answers take over half of the timeout, and one rival makes the turn ask again.

local rivals = {
    ["a plain write"] = function()
        sim.write("near:cell", { add = { n = 1 } })
    end,
    ["an event"] = function()
        sim.start("near:cell", "add")
    end,
}
local function read(id: string): string
    return `world.read("{id}", \{ fresh = true, timeout_ms = 1000 })`
end

for rivals_name, rival in rivals do
    for name, calls in
        {
            ["a fresh read"] = read("sky:x"),
            ["the slower of two fresh reads"] = `world.all(\{ function() {read("sky:x")} end, function() {read("sea:x")} end })`,
        }
    do
        test(`{name} has all its time again after {rivals_name}`, function()
            sim.deploy("cell", string.format([[return {
                add = function(self) self.state.n += 1 end,
                run = function(self) local seen = self.state.n; %s; self.state.seen = seen end,
            }]], calls))
            sim.spawn("near:cell", { script = "cell", state = { n = 0 } })
            for id, ms in { ["sky:x"] = 600, ["sea:x"] = 700 } do
                sim.spawn(id)
                sim.slow(id, ms)
            end
            sim.start("near:cell", "run")
            sim.advance(100)
            rival()
            sim.advance(5000)
            assert(sim.get("near:cell").state.seen == 1, "the handler did not finish")
        end)
    end
end
