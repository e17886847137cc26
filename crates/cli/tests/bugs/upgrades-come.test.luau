-- An object goes on answering while its upgrade waits, and the upgrade comes though the object is busy.

local INN = "town:inn"
local SOURCE = [[
    local inn = { state_version = VERSION }
    local function fit(self) assert((self.state.shape or 1) == VERSION, "code of another version") end
    function inn._upgrade(self)
        assert(self.state.guests == 0, "an older handler is unfinished")
        self.state.shape = VERSION
    end
    function inn.rent(self, event)
        fit(self)
        table.insert(self.state.rented, event.args.n)
        self.state.guests += 1
        if event.args.ms then
            world.sleep(event.args.ms)
        else
            pcall(world.write, "far:bank", { add = { n = 1 } }, { timeout_ms = 3000 })
        end
        fit(self)
        self.state.guests -= 1
    end
    function inn.sign(self, event) table.insert(self.state.rented, event.args) end
    function inn.knock(self, event)
        fit(self)
        if event.args then
            world.send(self.id, "rent", event.args)
            world.send(self.id, "sign", -event.args.n)
        end
        return VERSION
    end
    if VERSION > 1 then inn.ring = inn.knock end
    return inn
]]

local function deploy(version: number)
    sim.deploy("inn", (string.gsub(SOURCE, "VERSION", version)))
end

local function setup()
    deploy(1)
    sim.spawn("far:bank")
    sim.spawn(INN, { script = "inn", state = { guests = 0, rented = { 0 } } })
end

local function expect_no_failure()
    for _, line in sim.logs() do
        assert(not line.is_error or string.find(line.text, "_upgrade waits"), line.text)
    end
end

-- Guests come four times in each stay. Returns the version that serves after so many.
local function version_after(guests: number, stay_ms: number, crashes: boolean?): number
    setup()
    local expected = { 0 }
    for n = 1, guests do
        sim.send(INN, "knock", { args = { n = n, ms = stay_ms } })
        table.move({ n, -n }, 1, 2, #expected + 1, expected)
        if n == 1 then
            deploy(2)
        elseif n == 7 and crashes then
            sim.crash(INN)
        end
        sim.advance(stay_ms / 4)
    end
    expect(sim.get(INN).state.rented, expected)
    return sim.send(INN, "knock")
end

test("with sleeps of two minutes, the new code runs within five, and every send arrives in order", function()
    expect(version_after(10, 120000), 2)
    expect_no_failure()
end)

test("a failover only begins that again", function()
    expect(version_after(18, 20000, true), 2)
    expect_no_failure()
end)

test("bug 333: one sleep of hours keeps no send waiting", function()
    setup()
    sim.send(INN, "knock", { args = { n = 1, ms = 70000 } })
    sim.send(INN, "knock", { args = { n = 2, ms = 8 * 3600000 } })
    deploy(2)
    expect(sim.send(INN, "knock"), 1)
    sim.advance(75000)
    sim.send(INN, "knock", { args = { n = 3, ms = 1000 } })
    sim.advance(100)
    expect(sim.get(INN).state.rented, { 0, 1, -1, 2, -2, 3, -3 })
end)

test("sleeps of seven minutes that keep overlapping put the upgrade off, and it comes when they have ended", function()
    expect(version_after(11, 420000), 1)
    sim.advance(420000)
    expect(sim.send(INN, "knock"), 2)
    expect_no_failure()
end)

test("so do events that sleep for longer than their callers wait, and none is turned away", function()
    setup()
    for n = 1, 12 do
        sim.start(INN, "rent", { args = { n = n, ms = 80000 } })
        if n == 1 then
            deploy(2)
        end
        sim.advance(40000)
    end
    expect({ #sim.get(INN).state.rented, sim.send(INN, "knock") }, { 13, 1 })
    sim.advance(80000)
    expect(sim.send(INN, "knock"), 2)
    expect_no_failure()
end)

test("with one sleep of 50 s, the object goes on answering", function()
    setup()
    sim.send(INN, "knock", { args = { n = 1, ms = 50000 } })
    deploy(2)
    expect(sim.send(INN, "knock"), 1)
    sim.advance(50000)
    expect(sim.send(INN, "knock"), 2)
end)

test("an event waits behind the upgrade until an older handler's call to a server that is cut off has timed out", function()
    sim.cut("far:bank")
    sim.heal()
    setup()
    sim.cut("far:bank")
    sim.start(INN, "rent", { args = { n = 1 } })
    deploy(2)
    local began = sim.now()
    expect(sim.send(INN, "knock"), 2)
    assert(sim.now() - began < 3100, `it took {sim.now() - began} ms`)
    -- Only the new code has this one.
    expect(sim.send(INN, "ring"), 2)
    expect_no_failure()
end)

test("a steady load of slow writes keeps no upgrade away", function()
    sim.slow("far:bank", 300)
    setup()
    local pending = {}
    for n = 1, 6 do
        pending[n] = sim.start(INN, "rent", { args = { n = n } })
        if n == 1 then
            deploy(2)
        end
        sim.advance(280)
    end
    expect(sim.get(INN).state.shape, 2)
    for _, one in pending do
        sim.wait(one)
    end
    expect_no_failure()
end)

test("the earlier code is one that the ledger still keeps, though the first handler's is gone", function()
    setup()
    sim.send(INN, "knock", { args = { n = 1, ms = 70000 } })
    sim.deploy("inn", (string.gsub(SOURCE, "VERSION", 1)) .. "-- mended")
    sim.send(INN, "knock", { args = { n = 2, ms = 900000 } })
    deploy(2)
    expect(sim.send(INN, "knock"), 1)
    sim.advance(150000)
    sim.send(INN, "knock", { args = { n = 3, ms = 1000 } })
    sim.crash(INN)
    sim.advance(5000)
    expect({ sim.send(INN, "knock"), sim.get(INN).state.guests }, { 1, 1 })
end)

test("no event times out because its object is being cleared of older handlers", function()
    setup()
    sim.send(INN, "knock", { args = { n = 1, ms = 35000 } })
    sim.send(INN, "knock", { args = { n = 2, ms = 105000 } })
    deploy(2)
    for n = 3, 6 do
        sim.send(INN, "rent", { args = { n = n } })
        sim.advance(20000)
    end
    sim.advance(30000)
    expect(sim.send(INN, "knock"), 2)
    expect_no_failure()
end)

test("events do not wait behind an upgrade whose older handler has called a failed shard", function()
    local handlers = [[
        _upgrade = function() end,
        ping = function() end,
        report = function() world.call("far:archive", "ping", nil, { timeout_ms = 8000 }) end,
    ]]
    sim.deploy("door", `return \{ {handlers} }`)
    sim.spawn("near:door", { script = "door" })
    sim.spawn("far:archive", { script = "door" })
    sim.cut("far:archive")
    sim.start("near:door", "report")
    sim.advance(200)
    sim.deploy("door", `return \{ state_version = 2, {handlers} }`)
    sim.advance(100)
    local began = sim.now()
    sim.send("near:door", "ping")
    assert(sim.now() - began < 50, `it took {sim.now() - began} ms`)
end)
