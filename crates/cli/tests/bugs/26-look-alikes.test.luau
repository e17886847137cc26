-- Three ways to lose an update across a sleep. Each has a twin that is right, and in which values flow in the same way.

local known_bug = require("./known_bug")

local function successes(body)
    sim.deploy("tally", string.format([[return {
        add = function(self) world.call("far:tally", "copy"); %s end,
        copy = function(self) self.state.copy = self.state.n end }]], body))
    sim.spawn("hall:tally", { script = "tally", state = { n = 0, copy = 0 } })
    sim.spawn("far:tally", { script = "tally" })
    local pending, count = {}, 0
    for index = 1, 3 do
        pending[index] = sim.start("hall:tally", "add")
    end
    for _, one in pending do
        count += if pcall(sim.wait, one) then 1 else 0
    end
    return count
end

for name, bodies in {
    ["the second look is an operand"] = {
        wrong = "local n = self.state.n; world.sleep(100); self.state.n = math.max(n + 1, self.state.n)",
        right = "local best = self.state.n; world.sleep(100); self.state.n = math.max(best + 10, self.state.n)",
    },
    ["the second look is tested for something else"] = {
        wrong = 'if self.state.n > 0 then error("taken") end; world.sleep(100); if self.state.n < 9 then self.state.n = 1 end',
        right = 'if self.state.n > 0 then error("shut") end; world.sleep(100); if self.state.n < 9 then self.state.n = 9 end',
    },
    ["the first look was at another field"] = {
        wrong = 'local n = self.state.copy; world.sleep(100); self.state.n = n + 1; world.send(self.id, "copy")',
        right = "local price = self.state.copy; world.sleep(100); self.state.last_paid = price + 1",
    },
} do
    test(`the total is the number that succeed, if {name}`, known_bug(26, "expected 3, got 1", function()
        local count = successes(bodies.wrong)
        expect(sim.get("hall:tally").state.n, count)
    end))

    test(`a right program is not refused, if {name}`, function()
        expect(successes(bodies.right), 3)
    end)
end
