-- A call to a silent owner ends by its first deadline, though a rival outdates its turn every 30 ms.

-- How long a sent handler took to end, if that was within 5 s. `calls` may use `seen`, which the rival changes.
local function time_of(calls: string, rival: () -> ()): number?
    sim.deploy("cell", string.format([[return {
        add = function(self) self.state.n += 1 end,
        go = function(self) world.send(self.id, "run") end,
        run = function(self) local seen = self.state.n; pcall(function() %s end); self.state.ended = world.now() end,
    }]], calls))
    sim.spawn("near:cell", { script = "cell", state = { n = 0 }, items = { coins = 1000 } })
    sim.spawn("sea:ada")
    sim.spawn("sky:x")
    sim.slow("sea:ada", 60)
    sim.cut("sky:x")
    local began = sim.now()
    sim.send("near:cell", "go")
    while sim.now() < began + 5000 do
        rival()
        sim.advance(30)
        local ended = sim.get("near:cell").state.ended
        if ended then
            return ended - began
        end
    end
    return nil
end

local function write()
    sim.write("near:cell", { add = { n = 1 } })
end

local function event()
    sim.start("near:cell", "add")
end

local FRESH = 'world.read("sky:x", { fresh = true, timeout_ms = 1000 })'
local GIFT = 'world.trade({ with = "sea:ada", give = { coins = 1 } })'
for rivals, rival in { ["plain writes"] = write, events = event } do
    for name, calls in
        {
            ["a fresh read"] = FRESH,
            ["a trade"] = 'world.trade({ with = "sky:x", give = { coins = 1 } }, { timeout_ms = 1000 })',
            ["a fresh read beside a trade"] = `world.all(\{ function() {GIFT} end, function() {FRESH} end })`,
        }
    do
        test(`{name} times out on time beside {rivals}`, function()
            local ms = time_of(calls, rival)
            assert(ms and ms >= 1000 and ms < 1400, `it took {ms} ms`)
        end)
    end
end

test("a trade of an amount that plain writes keep changing ends", function()
    local trade = 'world.trade({ with = "sea:ada", give = { coins = 1 + seen } }, { timeout_ms = 1000 })'
    assert(time_of(trade, write), "the turn never ended while they lasted")
end)

test("a bound that cannot be met raises stale, however often rivals have the turn run again", function()
    sim.deploy("sign", [[return {
        look = function()
            local _, problem = pcall(world.read, "sea:ada", { max_age_ms = 5 })
            return { code = problem.code, at = world.now() }
        end,
        wave = function(self) self.state.waves += 1 end,
    }]])
    sim.spawn("near:sign", { script = "sign", state = { waves = 0 } })
    sim.spawn("sea:ada")
    sim.slow("sea:ada", 40)
    local began, looking = sim.now(), sim.start("near:sign", "look")
    for _ = 1, 150 do
        sim.start("near:sign", "wave")
        sim.advance(20)
    end
    local seen = sim.wait(looking)
    expect(seen.code, "stale")
    assert(seen.at - began < 300, `it took {seen.at - began} ms`)
end)

test("a read is not charged for an earlier run's wait for another object", function()
    sim.deploy("scout", [[return {
        tell = function() world.write("far:post", { add = { n = 1 } }) end,
        look = function(self) return world.read(self.state.post, { timeout_ms = 100 }).state.n end }]])
    sim.spawn("near:scout", { script = "scout", state = { post = "far:post" } })
    sim.spawn("near:post", { state = { n = 7 } })
    sim.spawn("far:post", { state = { n = 0 } })
    sim.cut("far:post")
    sim.start("near:scout", "tell", { avatar = "ada" })
    local look = sim.start("near:scout", "look", { avatar = "bo" })
    sim.advance(20)
    sim.write("near:scout", { set = { post = "near:post" } })
    expect(sim.wait(look), 7)
end)
