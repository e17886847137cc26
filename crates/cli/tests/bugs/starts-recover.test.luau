-- Bug 60: an `_init` or `_upgrade` succeeds once its fault has healed.

local function pet(init: string)
    sim.deploy("pet", `return \{ ping = function() return "ready" end, _init = function(self) {init} end }`)
    sim.spawn("hill:pet", { script = "pet" })
end

for _, timeout_ms in { 1000, 2000, 5000 } do
    test(`a call of {timeout_ms} ms whose handler timed out with no effect is made again`, function()
        sim.deploy("registry", 'return { join = function() return world.read("sky:calendar").state.day end }')
        sim.spawn("town:registry", { script = "registry" })
        sim.spawn("sky:calendar", { state = { day = 7 } })
        sim.cut("sky:calendar")
        pet(`self.state.born = world.call("town:registry", "join", nil, \{ timeout_ms = {timeout_ms} })`)
        sim.advance(20000)
        sim.heal()
        sim.advance(30000)
        expect({ sim.send("hill:pet", "ping"), sim.get("hill:pet").state.born }, { "ready", 7 })
    end)
end

test("a write that timed out, and whose error was raised again at once, is waited for", function()
    sim.spawn("bank:vault", { state = { pets = 0 } })
    sim.cut("bank:vault")
    pet('assert(pcall(world.write, "bank:vault", { add = { pets = 1 } }))')
    sim.advance(10000)
    sim.heal()
    sim.advance(20000)
    expect({ sim.send("hill:pet", "ping"), sim.get("bank:vault").state.pets }, { "ready", 1 })
end)
