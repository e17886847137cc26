-- An `_init` or `_upgrade` succeeds once its fault has healed.

local function pet(init: string, creator: string?)
    sim.deploy("pet", `return \{ ping = function() return "ready" end, _init = function(self) {init} end }`)
    sim.spawn("hill:pet", { script = "pet", items = if creator then { coins = 50 } else nil, creator = creator })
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

-- A write sets the gold and the gems while `_upgrade` has stalled, since the bank gives no rate yet.
local function purse_after(upgrade: string): any
    sim.slow("town:bank", 200)
    sim.deploy("bank", "return { rate = function(self) assert(self.state.is_open); self.state.asked += 1; return 100 end }")
    sim.deploy("purse", "return {}")
    sim.spawn("town:bank", { script = "bank", state = { asked = 0 } })
    sim.spawn("home:purse", { script = "purse", state = { gold = 10, silver = 2, bag = { gems = 1 } } })
    sim.deploy("purse", `return \{ state_version = 2, ping = function() end, _upgrade = function(self) {upgrade} end }`)
    expect_error("script_error", sim.send, "home:purse", "ping")
    sim.write("home:purse", { set = { gold = 15, bag = { gems = 2 } } })
    sim.write("town:bank", { set = { is_open = true } })
    expect_error("conflict", sim.send, "home:purse", "ping")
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

local WRITE = 'local worked, why = pcall(world.write, "bank:vault", { add = { pets = 1 } })\n'

local TIMED_WRITE = string.gsub(WRITE, "} }%)", "} }, { timeout_ms = 2000 })")

local function cut_off_vault()
    sim.spawn("bank:vault", { state = { pets = 0 } })
    sim.cut("bank:vault")
end

for name, init in
    {
        ["notes an outage's error, backs off and raises it again"] = WRITE
            .. "if not worked then self.state.has_failed = true; world.sleep(100); error(why) end; self.state.n = 100",
        ["multiplies between the error and its raising"] = "self.state.n = 1; "
            .. WRITE
            .. "self.state.n *= 10; world.sleep(1); self.state.n *= 10; world.sleep(1); if not worked then error(why) end",
        ["raises an error of its own"] = WRITE .. 'world.sleep(100); assert(worked, "no vault"); self.state.n = 100',
        ["gives up after three reads"] = [[
            local worked, why
            for _ = 1, 3 do
                worked, why = pcall(world.read, "bank:vault", { fresh = true, timeout_ms = 200 })
                world.sleep(100)
            end
            if not worked then error(why) end
            self.state.n = 100
            world.write("bank:vault", { add = { pets = 1 } })
        ]],
    }
do
    for _, crashes in { false, true } do
        test(`an _init that {name} starts once that has healed{if crashes then ", with a crash" else ""}`, function()
            cut_off_vault()
            pet(init)
            sim.advance(3000)
            sim.heal()
            if crashes then
                sim.crash("hill:pet")
            end
            sim.advance(30000)
            expect(sim.send("hill:pet", "ping"), "ready")
            expect({ sim.get("hill:pet").state.n, sim.get("bank:vault").state.pets }, { 100, 1 })
        end)
    end
end

for name, after in
    {
        ["does without"] = "world.sleep(500)",
        ["waits for the clock"] = "local due = world.now() + 500; repeat world.sleep(1) until world.now() >= due",
        ["waits for a write"] = 'world.sleep(2000); assert(self.state.is_helped, "no help")',
    }
do
    test(`an _init that names a timeout, catches it and {name} starts in the outage, and does each thing once`, function()
        cut_off_vault()
        pet(`self.state.n = 1; {TIMED_WRITE} self.state.n *= 10; {after}`)
        sim.advance(2500)
        expect(sim.get("hill:pet").state.n, 10)
        sim.write("hill:pet", { set = { is_helped = true } })
        sim.advance(2000)
        expect({ sim.send("hill:pet", "ping"), sim.get("hill:pet").state.n }, { "ready", 10 })
    end)
end

test("an _init that pays for having met an outage, and then raises its error, starts once that has healed", function()
    sim.spawn("town:till", { state = { fees = 0 } })
    cut_off_vault()
    pet(WRITE .. 'world.write("town:till", { add = { fees = if worked then 10 else 5 } }); assert(worked, why)')
    sim.advance(3000)
    sim.heal()
    sim.advance(30000)
    expect(sim.send("hill:pet", "ping"), "ready")
end)

local function registry(rest: string)
    local join = `self.state.members += 1; world.trade(\{ with = event.from, give = \{ coins = 10 } }); {rest}`
    sim.deploy("registry", `return \{ join = function(self, event) {join} end, count = function(self) return self.state.members end }`)
    sim.deploy("clerk", [[return {
        day = function() return world.read("sky:calendar").state.day end,
        stamp = function(self) self.state.stamps += 1; world.sleep(1); return world.read("sky:calendar").state.day end,
    }]])
    sim.spawn("town:registry", { script = "registry", state = { members = 0 }, items = { coins = 100 } })
    sim.spawn("town:clerk", { script = "clerk", state = { stamps = 0 } })
    sim.spawn("sky:calendar", { state = { day = 7, marks = 0 } })
    sim.cut("sky:calendar")
    pet('self.state.born = world.call("town:registry", "join", nil, { timeout_ms = 5000 })')
end

local READ = 'world.read("sky:calendar").state.day'
local MARK = 'world.write("sky:calendar", { add = { marks = 1 } })'
for name, case in
    {
        ["read"] = { rest = `return {READ}` },
        ["write"] = { rest = `{MARK}; return 7`, marks = 1 },
        ["trade"] = { rest = 'world.trade({ with = "sky:calendar", give = { coins = 1 } }); return 7' },
        ["read and write at once"] = { rest = `return world.all(\{ function() return {READ} end, function() {MARK} end })[1]`, marks = 1 },
        ["write, which it catches and raises"] = {
            rest = `local worked, why = pcall(function() {MARK} end); world.sleep(10); if not worked then error(why) end; return 7`,
            marks = 1,
        },
        ["callee's read"] = { rest = 'return world.call("town:clerk", "day")' },
        ["callee's read after an effect"] = { rest = 'return world.call("town:clerk", "stamp")', stamps = 1 },
    }
do
    for _, crashes in { false, true } do
        test(`an _init starts, and is paid once, though its callee's {name} times out{if crashes then ", with a crash" else ""}`, function()
            registry(case.rest)
            sim.advance(6000)
            sim.heal()
            if crashes then
                sim.crash("town:registry")
            end
            sim.advance(30000)
            expect({ sim.send("hill:pet", "ping"), sim.get("hill:pet").state.born }, { "ready", 7 })
            expect({ sim.get("hill:pet").items.coins, sim.send("town:registry", "count") }, { 10, 1 })
            expect({ sim.get("sky:calendar").state.marks, sim.get("town:clerk").state.stamps }, { case.marks or 0, case.stamps or 0 })
        end)
    end
end

-- The pet stays closed, and says why, until its creator deploys code that catches the error.
local function expect_half_done(callee: string)
    local _, failure = pcall(sim.send, "hill:pet", "ping")
    assert(string.find(failure.message, "that call has had effects"), failure.message)
    local listed = sim.failed(callee)
    expect({ #listed, listed[1].source, listed[1].had_effect }, { 1, "hill:pet", true })
end

test("a start's callee that keeps another waiting gives up after ten minutes", function()
    registry(`local day = {READ}; self.state.members += 0 * day`)
    sim.advance(500000)
    expect_error("timeout", sim.send, "town:registry", "count")
    sim.advance(110000)
    expect({ sim.send("town:registry", "count"), sim.get("hill:pet").items.coins }, { 1, 10 })
end)

test("a start whose callee has given up is told so, and the callee is on its list", function()
    registry(`local day = {READ}; self.state.members += 0 * day`)
    sim.advance(590000)
    -- Its rivals wait for it, on and off, until it has given up.
    for _ = 1, 3 do
        pcall(sim.send, "town:registry", "count")
    end
    sim.heal()
    sim.advance(70000)
    expect_half_done("town:registry")
end)

local function shop(buy: string)
    local rest = "count = function(self) return self.state.n end, bump = function(self) self.state.n += 100 end"
    sim.deploy("shop", `return \{ buy = function(self, event) {buy} end, {rest} }`)
    sim.spawn("town:shop", { script = "shop", state = { n = 0 } })
    cut_off_vault()
end

local LOOK = 'local worked, why = pcall(world.read, "bank:vault", { fresh = true })\n'

test("bug 330: a callee that tells a start of what it has put off has saved that", function()
    shop([[
        pcall(world.read, "bank:vault", { fresh = true, timeout_ms = 2000 })
        self.state.n += 1
        world.send(self.id, "bump")
        world.sleep(5)
        error({ code = "denied", message = "queued" })
    ]])
    pet('local _, why = pcall(world.call, "town:shop", "buy", nil, { timeout_ms = 5000 }); self.state.heard = why.message')
    sim.advance(6000)
    expect({ sim.get("hill:pet").state.heard, sim.get("town:shop").state.n }, { "queued", 101 })
end)

test("bug 330: an _init that falls back on its store starts in the outage", function()
    cut_off_vault()
    pet(`world.store("cache"):set("pets", 3); {TIMED_WRITE} world.sleep(5); self.state.n = world.store("cache"):get("pets") or error(why)`)
    sim.advance(3000)
    expect({ sim.send("hill:pet", "ping"), sim.get("hill:pet").state.n }, { "ready", 3 })
end)

for _, last_wait in { "", "world.sleep(5)" } do
    test(`bug 331: a start's callee gets its offer back with the turn that is undone. {last_wait}`, function()
        local take = "world.trade({ with = event.from, take = { coins = 10 } })"
        shop(`self.state.n += 1; {WRITE} {take}; {last_wait} if not worked then error(why) end`)
        pet('world.call("town:shop", "buy", nil, { offer = { give = { coins = 10 } } })', "creator")
        sim.advance(6000)
        sim.heal()
        sim.advance(30000)
        expect(sim.send("hill:pet", "ping"), "ready")
        expect({ sim.get("hill:pet").items.coins, sim.get("town:shop").items.coins }, { 40, 10 })
    end)
end

test("bug 332: a stranger's _init cannot keep a shop from its other customers", function()
    shop('self.state.n += 1; world.call(event.from, "hello", nil, { timeout_ms = 100 }); self.state.n += 1')
    sim.deploy("pest", [[return {
        _init = function() pcall(world.call, "town:shop", "buy") end,
        hello = function() error({ code = "timeout", message = "feigned" }) end,
    }]])
    sim.spawn("hill:pest", { script = "pest", creator = "mallory" })
    sim.advance(1000)
    expect(sim.send("town:shop", "count"), 1)
end)

test("another creator's callee does not sit out an outage, and is on its list if it ends half-way", function()
    shop(`self.state.n += 1; {WRITE} if not worked then error(why) end`)
    pet('world.call("town:shop", "buy", nil, { timeout_ms = 5000 })', "cleo")
    sim.advance(6000)
    sim.heal()
    sim.advance(30000)
    expect(sim.get("town:shop").state.n, 1)
    expect_half_done("town:shop")
end)

test("a start whose callee catches an outage's error before its first effect, and raises it after, starts once that has healed", function()
    shop(LOOK .. "self.state.n += 1; world.sleep(5); if not worked then error(why) end")
    pet('world.call("town:shop", "buy", nil, { timeout_ms = 5000 })')
    sim.advance(6000)
    sim.heal()
    sim.advance(30000)
    expect(sim.send("hill:pet", "ping"), "ready")
end)

test("an _init that sleeps on an outage's error, uses its state and raises an error of its own starts once that has healed", function()
    cut_off_vault()
    pet(`self.state.n = 1; {WRITE} world.sleep(100); self.state.n += 1; assert(worked, "no vault")`)
    sim.advance(3000)
    sim.heal()
    sim.advance(30000)
    expect(sim.send("hill:pet", "ping"), "ready")
end)

for _, creator in { "creator", "cleo" } do
    test(`bug 335: a late call back runs inside an _init of {creator}'s that has caught its timeout and raised it`, function()
        shop('self.state.n += 1; world.sleep(4500); return world.call(event.from, "ping", nil, { timeout_ms = 5000 })')
        local buy = 'local worked, answer = pcall(world.call, "town:shop", "buy", nil, { timeout_ms = 300 })'
        pet(`{buy}; if not worked then error(answer) end; self.state.heard = answer`, creator)
        sim.advance(30000)
        expect({ sim.send("hill:pet", "ping"), sim.get("hill:pet").state.heard }, { "ready", "ready" })
        expect(sim.send("town:shop", "count"), 1)
    end)
end

test("a start whose callee is turned away after an effect, by a claim that an outage has kept, starts once that has healed", function()
    registry(`local day = {READ}; self.state.members += 0 * day`)
    sim.advance(1000)
    shop('self.state.n += 1; local members = world.call("town:registry", "count"); self.state.n += members')
    sim.deploy("cub", 'return { ping = function() end, _init = function() world.call("town:shop", "buy") end }')
    sim.spawn("hill:cub", { script = "cub" })
    sim.advance(6000)
    sim.heal()
    sim.advance(30000)
    expect(sim.send("hill:pet", "ping"), "ready")
    sim.send("hill:cub", "ping")
end)

for _, creator in { "creator", "cleo" } do
    for _, crashes in { false, true } do
        test(`bug 507: a keyed call of {creator}'s _init is made again after an outage{if crashes then ", with a crash" else ""}`, function()
            shop('world.read("bank:vault", { fresh = true }); self.state.n += 1')
            local buy = 'world.call("town:shop", "buy", nil, { key = "first", timeout_ms = 5000 })'
            pet(`{buy}; {buy}`, creator)
            sim.advance(3000)
            if crashes then
                sim.crash("town:shop")
                sim.crash("hill:pet")
            end
            sim.advance(3000)
            sim.heal()
            sim.advance(30000)
            expect({ sim.send("hill:pet", "ping"), sim.send("town:shop", "count") }, { "ready", 1 })
        end)
    end
end

test("bug 507: a keyed write of an _init is made again once its target exists", function()
    pet('for _ = 1, 2 do world.write("bank:vault", { add = { pets = 1 } }, { key = "first" }) end')
    sim.advance(3000)
    sim.spawn("bank:vault", { state = { pets = 0 } })
    sim.advance(30000)
    expect({ sim.send("hill:pet", "ping"), sim.get("bank:vault").state.pets }, { "ready", 1 })
end)

test("bug 507: a keyed call of a start's callee is made again after an outage", function()
    registry('return world.call("town:clerk", "day", nil, { key = "day", timeout_ms = 5000 })')
    sim.advance(8000)
    sim.heal()
    sim.advance(30000)
    expect({ sim.send("hill:pet", "ping"), sim.get("hill:pet").state.born }, { "ready", 7 })
end)

test("bug 507: the key of a start's call keeps a failure that came after an effect", function()
    shop('self.state.n += 1; world.sleep(1); error("sold out")')
    pet('for _ = 1, 2 do pcall(world.call, "town:shop", "buy", nil, { key = "first" }) end')
    sim.advance(3000)
    expect({ sim.send("hill:pet", "ping"), sim.send("town:shop", "count") }, { "ready", 1 })
end)

for name, call in
    {
        read = 'world.read, "bank:vault", { fresh = true }',
        count = 'world.count, "bank:vault", "coins"',
        write = 'world.write, "bank:vault", { add = { pets = 1 } }',
        trade = 'world.trade, { with = "bank:vault", give = { coins = 1 } }',
    }
do
    for place, code in
        {
            ["first"] = "%s",
            ["after an effect"] = 'world.write("town:till", { add = { fees = 1 } }); %s',
            ["beside a write"] = 'world.all({ function() %s end, function() world.write("town:till", { add = { fees = 1 } }) end })',
        }
    do
        for _, who in { "_init", "callee" } do
            test(`{who} never sees the outage of a {name} with no timeout_ms, {place}, and does each thing once`, function()
                sim.spawn("town:till", { state = { fees = 0 } })
                local body = `self.state.n = (self.state.n or 0) + 1; {string.format(code, `self.state.worked = pcall({call})`)}`
                body = string.gsub(body, "self.state.worked = (%w+%b())", "local worked = %1; self.state.worked = worked")
                sim.deploy("clerk", `return \{ work = function(self) {body} end }`)
                sim.spawn("town:clerk", { script = "clerk", items = { coins = 50 } })
                cut_off_vault()
                pet(if who == "_init" then body else 'world.call("town:clerk", "work")', "creator")
                local id = if who == "_init" then "hill:pet" else "town:clerk"
                sim.advance(9000)
                sim.heal()
                sim.crash(id)
                sim.advance(40000)
                expect({ sim.send("hill:pet", "ping"), sim.get(id).state }, { "ready", { n = 1, worked = true } })
                expect(sim.get("town:till").state.fees, if place == "first" then 0 else 1)
                expect(sim.get("bank:vault").state.pets, if name == "write" then 1 else 0)
                expect(sim.get(id).items.coins, if name == "trade" then 49 else 50)
            end)
        end
    end
end

for how, look in { reads = "peek()", calls = 'world.call("town:desk", "peek")' } do
    test(`a start that {how} can catch a bound that is never met`, function()
        local peek = 'local function peek() return world.read("sky:calendar", { max_age_ms = 5 }).version end'
        sim.deploy("desk", `{peek} return \{ peek = peek }`)
        sim.spawn("town:desk", { script = "desk" })
        sim.spawn("sky:calendar", { state = { day = 7 } })
        sim.slow("sky:calendar", 100)
        pet(`{peek} local _, why = pcall(function() return {look} end) self.state.heard = why.code`)
        sim.advance(5000)
        expect({ sim.send("hill:pet", "ping"), sim.get("hill:pet").state.heard }, { "ready", "stale" })
    end)
end

for who, ask in { start = "ask()", ["start's callee"] = 'world.call("town:desk", "ask")' } do
    test(`a {who} hears a refusal that always comes after its call has timed out`, function()
        local code = 'local function ask() local _, why = pcall(world.call, "sky:judge", "weigh") return why.code end'
        sim.deploy("judge", 'return { weigh = function() world.sleep(3000); error("no") end }')
        sim.deploy("desk", `{code} return \{ ask = ask }`)
        sim.spawn("sky:judge", { script = "judge" })
        sim.spawn("town:desk", { script = "desk" })
        pet(`{code} self.state.heard = {ask}`)
        sim.advance(30000)
        expect(sim.get("hill:pet").state.heard, "script_error")
    end)
end

test("a start's callee whose timeout cannot be met does not keep its object", function()
    sim.deploy("clerk", [[return {
        _init = function(self) if self.state.office then world.call(self.state.office, "enrol") end end,
        enrol = function(self)
            world.write("near:book", { add = { entries = 1 } })
            world.read("near:book", { fresh = true, timeout_ms = 1 })
            self.state.enrolled = true
        end }]])
    sim.spawn("near:book", { state = { entries = 0 } })
    sim.spawn("far:office", { script = "clerk" })
    sim.slow("near:book", 20)
    sim.spawn("near:clerk", { script = "clerk", state = { office = "far:office" } })
    sim.advance(5000)
    expect(sim.get("far:office").state.enrolled, true)
    expect(sim.get("near:book").state.entries, 1)
end)
