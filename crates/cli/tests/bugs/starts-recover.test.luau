-- Bug 60: an `_init` or `_upgrade` succeeds once its fault has healed.
local known_bug = require("./known_bug")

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

-- A write adds 5 gold and a gem while `_upgrade` waits for a rate.
local function purse_after(upgrade: string): any
    sim.slow("town:bank", 200)
    sim.deploy("bank", "return { rate = function(self) self.state.asked += 1; return 100 end }")
    sim.deploy("purse", "return {}")
    sim.spawn("town:bank", { script = "bank", state = { asked = 0 } })
    sim.spawn("home:purse", { script = "purse", state = { gold = 10, silver = 2, bag = { gems = 1 } } })
    sim.deploy("purse", `return \{ state_version = 2, ping = function() end, _upgrade = function(self) {upgrade} end }`)
    local first = sim.start("home:purse", "ping")
    sim.advance(50)
    sim.write("home:purse", { add = { gold = 5 }, set = { bag = { gems = 2 } } })
    expect_error("conflict", sim.wait, first)
    sim.advance(1500)
    sim.crash("home:purse")
    sim.advance(10000)
    local is_open = pcall(sim.send, "home:purse", "ping")
    expect(sim.get("town:bank").state.asked, 1)
    return { is_open, sim.get("home:purse").state }
end

test("an upgrade goes on from a plain write to what it had read, and repeats nothing", function()
    local upgrade = [[
        local gold, gems = self.state.gold, self.state.bag.gems
        self.state.silver *= 10
        local rate = world.call("town:bank", "rate")
        self.state.gold, self.state.bag.gems = gold * rate, gems * rate
        world.sleep(3000)
    ]]
    expect(purse_after(upgrade), { true, { gold = 1500, silver = 20, bag = { gems = 200 } } })
end)

test("but not if a saved turn has acted on the old value", function()
    local upgrade = [[
        local gold = self.state.gold
        self.state.silver += gold
        self.state.gold = gold * world.call("town:bank", "rate")
    ]]
    expect(purse_after(upgrade), { false, { gold = 15, silver = 12, bag = { gems = 2 } } })
end)

test(
    "an _init that notes an outage's error, backs off and raises it again starts once that has healed",
    known_bug(60, "the _init of hill:pet failed", function()
        sim.spawn("bank:vault")
        sim.cut("bank:vault")
        pet([[
            local worked, why = pcall(world.write, "bank:vault", { add = { pets = 1 } })
            if not worked then self.state.has_failed = true; world.sleep(100); error(why) end
        ]])
        sim.advance(3000)
        sim.heal()
        sim.advance(30000)
        expect(sim.send("hill:pet", "ping"), "ready")
    end)
)

test(
    "an _init whose callee paid and then timed out starts once the fault has healed, and is paid once",
    known_bug(60, "is not made again", function()
        local join = 'world.trade({ with = event.from, give = { coins = 10 } }); return world.read("sky:calendar").state.day'
        sim.deploy("registry", `return \{ join = function(_, event) {join} end }`)
        sim.spawn("town:registry", { script = "registry", items = { coins = 100 } })
        sim.spawn("sky:calendar", { state = { day = 7 } })
        sim.cut("sky:calendar")
        pet('world.call("town:registry", "join", nil, { timeout_ms = 5000 })')
        sim.advance(5000)
        sim.heal()
        sim.advance(30000)
        expect({ sim.send("hill:pet", "ping"), sim.get("hill:pet").items.coins }, { "ready", 10 })
    end)
)
