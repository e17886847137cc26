-- A caller asks a failed callee whether it can call back, and its client's later requests wait behind it.

local known_bug = require("./known_bug")

local function delay_after(gap_ms: number): number
    sim.cut("far:purse")
    sim.deploy("purse", [[return {
        give = function(self, event) self.state.gold -= 10; world.call(event.args, "receive") end,
        receive = function(self) self.state.gold += 10 end }]])
    sim.heal()
    for _, id in { "near:purse", "near:other", "far:purse" } do
        sim.spawn(id, { script = "purse", state = { gold = 100 } })
    end
    sim.send("near:purse", "give", { args = "near:other" })
    sim.cut("far:purse")
    sim.start("near:purse", "give", { args = "far:purse" })
    sim.advance(gap_ms)
    local began = sim.now()
    sim.send("near:purse", "give", { args = "near:other" })
    return sim.now() - began
end

for _, gap_ms in { 0, 50 } do
    test(`a call to a healthy object {gap_ms} ms later is not delayed`, known_bug(380, "it waited", function()
        local ms = delay_after(gap_ms)
        assert(ms < 50, `it waited {ms} ms`)
    end))

    test(`it waits only for the rest of 100 ms, if sent {gap_ms} ms later`, known_bug(380, "it waited", function()
        local ms = delay_after(gap_ms)
        assert(gap_ms + ms < 110, `it waited {ms} ms`)
    end))

    test(`it waits only until the first call's time is up, if sent {gap_ms} ms later`, function()
        expect(gap_ms + delay_after(gap_ms) < 2100, true)
    end)
end
