-- `hold = true` keeps other handlers out during a sleep or at a lock.

local SOURCE = [[
local vault = {}

function vault.add(self, event)
    local gold = self.state.gold
    self.state.begun += 1
    world.sleep(1000, { hold = event.args })
    self.state.gold = gold + 1
    return self.state.gold
end

function vault.check_and_add(self)
    local gold = self.state.gold
    world.sleep(500, { hold = true })
    world.sleep(500, { hold = true })
    self.state.gold = gold + 1
    return self.state.gold
end

function vault.double(self)
    self.state.gold *= 2
    return self.state.gold
end

function vault.keep_key()
    world.lock("key")
    world.sleep(1000)
end

function vault.try_key(self)
    local gold = self.state.gold
    world.lock("key", { hold = true })
    self.state.gold = gold + 1
    return self.state.gold
end

return vault
]]

local function setup()
    sim.deploy("vault", SOURCE)
    sim.spawn("bank:vault", { script = "vault", state = { gold = 10, begun = 0 } })
end

local function start(name, args)
    local pending = sim.start("bank:vault", name, { args = args })
    sim.advance(200)
    return pending
end

test("a rival waits for a sleeper that holds", function()
    setup()
    local sleeper, rival = start("add", true), start("double")
    expect({ sim.wait(sleeper), sim.wait(rival) }, { 11, 22 })
end)

test("a rival waits for one that has only read, through each of its sleeps", function()
    setup()
    local sleeper, rival = start("check_and_add"), start("double")
    expect({ sim.wait(sleeper), sim.wait(rival) }, { 11, 22 })
end)

test("a sleeper still holds after a crash", function()
    setup()
    local sleeper = start("add", true)
    sim.crash("bank:vault")
    local rival = start("double")
    expect({ sim.wait(sleeper), sim.wait(rival) }, { 11, 22 })
end)

test("a sleeper that does not hold lets a rival in, and does not overwrite its change unseen", function()
    setup()
    local sleeper, rival = start("add", false), start("double")
    expect(sim.wait(rival), 20)
    expect_error("conflict", sim.wait, sleeper)
    expect(sim.get("bank:vault").state.gold, 20)
end)

test("a handler that holds takes a free lock, and does not wait for a taken one", function()
    setup()
    expect(sim.send("bank:vault", "try_key"), 11)
    local keeper = start("keep_key")
    expect_error("conflict", sim.send, "bank:vault", "try_key")
    sim.wait(keeper)
    expect(sim.send("bank:vault", "try_key"), 12)
end)

test("hold is true or false", function()
    setup()
    expect_error("invalid", sim.send, "bank:vault", "add", { args = "yes" })
end)
