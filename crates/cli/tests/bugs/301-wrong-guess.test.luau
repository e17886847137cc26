-- A caller stops asking a slow callee for the sake of its client's next event, and goes by another callee's word.

local known_bug = require("./known_bug")

local function pay_both(thanks: string)
    sim.slow("far:bank", 300)
    sim.deploy("purse", string.format([[return {
        give = function(self, event) self.state.gold -= 10; world.call(event.args, "receive") end,
        receive = function(self) self.state.gold += 10 end,
        thanks = function(self) %s end }]], thanks))
    sim.deploy("bank", [[return {
        receive = function(self, event) world.call(event.from, "thanks"); self.state.gold += 10 end }]])
    for id, script in { ["near:purse"] = "purse", ["near:other"] = "purse", ["far:bank"] = "bank" } do
        sim.spawn(id, { script = script, state = { gold = 100, thanks = 0 } })
    end
    local first = sim.start("near:purse", "give", { args = "far:bank" })
    sim.send("near:purse", "give", { args = "near:other" })
    return first
end

test("a call back that shares nothing with the next event is served", function()
    sim.wait(pay_both("self.state.thanks += 1"))
    expect({ sim.get("near:purse").state, sim.get("far:bank").state.gold }, { { gold = 80, thanks = 1 }, 110 })
end)

test("it is served by a new owner too", function()
    local first = pay_both("self.state.thanks += 1")
    sim.crash("near:purse")
    sim.wait(first)
    expect(sim.get("near:purse").state, { gold = 80, thanks = 1 })
end)

test("so is one that changes what both have changed", known_bug(301, "had let a rival in", function()
    sim.wait(pay_both("self.state.gold += 1"))
end))
