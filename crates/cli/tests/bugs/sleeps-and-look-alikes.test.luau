-- Three ways to lose an update across a sleep. Each has a twin that is right, and in which values flow in the same way, so a
-- deploy refuses both until they spell out `hold`.

local sleepers = require("./sleepers")

local function successes(body, hold)
    local source = string.format([[return {
        add = function(self) world.call("far:tally", "copy"); %s end,
        copy = function(self) self.state.copy = self.state.n end }]], body)
    sleepers.expect_refusal(source)
    sim.deploy("tally", sleepers.with_hold(source, hold))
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
        wrong = 'local n = self.state.copy; world.sleep(100); self.state.n = n + 1; self.state.copy = n + 1',
        right = "local price = self.state.copy; world.sleep(100); self.state.last_paid = price + 1",
    },
} do
    test(`the total is the number that succeed, if {name}`, function()
        local count = successes(bodies.wrong, true)
        expect(sim.get("hall:tally").state.n, count)
    end)

    test(`a right program is served, if {name}`, function()
        expect(successes(bodies.right, false), 3)
    end)
end
