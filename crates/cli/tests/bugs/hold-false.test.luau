-- A write or call with `hold = false` lets other handlers in, as a sleep does.

local DESK = [[return {
    ask = function(self, event)
        self.state.trail ..= "asked,"
        world.call("far:desk", "nap", nil, { hold = event.args, timeout_ms = 9000 })
        self.state.trail ..= "told,"
    end,
    mark = function(self, event)
        self.state.trail ..= "asked,"
        world.write("far:desk", { add = { n = 1 } }, { hold = event.args })
        self.state.trail ..= "told,"
    end,
    nap = function() world.sleep(3000) end,
    note = function(self) self.state.trail ..= "noted," end,
}]]

local function trail(name: string, hold: boolean, crashes: boolean?): string
    sim.deploy("desk", DESK)
    for _, id in { "near:desk", "far:desk" } do
        sim.spawn(id, { script = "desk", state = { trail = "" } })
    end
    sim.slow("far:desk", 200)
    local pending = sim.start("near:desk", name, { args = hold })
    sim.advance(if crashes then 600 else 50)
    if crashes then
        sim.crash("near:desk")
    end
    sim.send("near:desk", "note")
    sim.wait(pending)
    return sim.get("near:desk").state.trail
end

for _, name in { "ask", "mark" } do
    test(`a rival runs during {name}, if that does not hold`, function()
        expect(trail(name, false), "asked,noted,told,")
    end)

    test(`and after {name}, if it does`, function()
        expect(trail(name, true), "asked,told,noted,")
    end)
end

test("a new owner lets it in too", function()
    expect(trail("ask", false, true), "asked,noted,told,")
end)
