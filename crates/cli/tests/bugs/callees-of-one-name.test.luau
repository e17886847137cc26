-- A caller stops asking a slow callee for the sake of its client's next event. Another callee of that name never calls back.

-- The bank's link is 300 ms long from the payment on, unless it has been `steady_ms` long all along.
local function pay_both(thanks: string, steady_ms: number?)
    sim.slow("far:bank", steady_ms or 0)
    sim.deploy("purse", string.format([[return {
        give = function(self, event) self.state.gold -= 10; world.call(event.args, "receive") end,
        look = function(_, event) world.read(event.args, { fresh = true }) end,
        receive = function(self) self.state.gold += 10 end,
        thanks = function(self) %s end }]], thanks))
    sim.deploy("bank", [[return {
        receive = function(self, event) world.call(event.from, "thanks"); self.state.gold += 10 end }]])
    for id, script in { ["near:purse"] = "purse", ["near:other"] = "purse", ["far:bank"] = "bank" } do
        sim.spawn(id, { script = script, state = { gold = 100, thanks = 0 } })
    end
    if steady_ms then
        -- A node remembers a quicker link for up to 30 s, and knows only those that it has used in that time.
        sim.advance(31000)
        sim.send("near:purse", "look", { args = "far:bank" })
    end
    sim.slow("far:bank", steady_ms or 300)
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

test("so is one that changes what both have changed", function()
    sim.wait(pay_both("self.state.gold += 1"))
    expect({ sim.get("near:purse").state.gold, sim.get("far:bank").state.gold }, { 81, 110 })
end)

for _, ms in { 150, 300 } do
    for how, wait in { ["ends at once"] = "", ["has to wait"] = 'world.write("near:other", { add = { thanks = 1 } })' } do
        test(`a callee that is always {ms} ms away is not guessed at, so a call back that {how} is served`, function()
            sim.wait(pay_both(`self.state.gold += 1; {wait}`, ms))
            expect({ sim.get("near:purse").state.gold, sim.get("far:bank").state.gold }, { 81, 110 })
        end)
    end
end
