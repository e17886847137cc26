-- A cheque debits one purse and credits another. Its object's removal does not come between the two.

local known_bug = require("./known_bug")

local PAY = 'world.call("north:purse", "add", -40); world.call("south:purse", "add", 40)'

local function deploy(cash: string, others: string?)
    sim.deploy("cheque", string.format("return { %s cash = function(self, event) %s end }", others or "", cash))
end

local function write_cheque(cash: string, others: string?)
    sim.slow("north:purse", 100)
    sim.deploy("purse", "return { add = function(self, event) self.state.gold += event.args; return 1 end }")
    deploy(cash, others)
    for _, id in { "north:purse", "south:purse" } do
        sim.spawn(id, { script = "purse", state = { gold = 100 } })
    end
    sim.spawn("hill:cheque", { script = "cheque", state = { to = "south:purse" } })
end

local function outcome(): { any }
    sim.advance(3000)
    return { sim.get("north:purse").state.gold, sim.get("south:purse").state.gold, (pcall(sim.get, "hill:cheque")) }
end

for ms = 20, 220, 50 do
    for how, crashes in { [""] = false, [", and then the owner crashes"] = true } do
        test(`new code destroys it {ms} ms after the old began to pay{how}`, function()
            write_cheque(`{PAY}; {PAY}`)
            local cashing = sim.start("hill:cheque", "cash")
            sim.advance(ms)
            deploy(PAY, "expire = function() world.destroy() end,")
            local expiry = sim.start("hill:cheque", "expire")
            if crashes then
                sim.advance(20)
                sim.crash("hill:cheque")
            end
            sim.wait(cashing)
            sim.wait(expiry)
            expect(outcome(), { 20, 180, false })
        end)
    end
end

for _, rest in {
    PAY,
    'world.call("north:purse", "add", -40); world.call(self.state.to, "add", 40)',
    'world.call("north:purse", "add", -40); world.send("south:purse", "add", 40)',
    'world.write("north:purse", { add = { gold = -40 } }); world.send("south:purse", "add", 40)',
    'world.call("north:purse", "add", -40); world.spawn({ name = "receipt" })',
    'local function take() world.call("north:purse", "add", -40) end; take(); pcall(world.send, "south:purse", "add", 40)',
    'world.send("north:purse", "add", -40); world.sleep(10); world.send("south:purse", "add", 40)',
    'world.send("north:purse", "add", -40); world.lock("till"); world.call("south:purse", "add", 40)',
    'for _ = 1, 3 do if pcall(world.call, "north:purse", "add", -40, { key = "k" }) then break end end',
} do
    test(`it is refused before any effect if it destroys itself and then does {rest}`, function()
        write_cheque(`world.destroy(); {rest}`)
        expect_error("invalid", sim.send, "hill:cheque", "cash")
        expect(outcome(), { 100, 100, true })
    end)
end

for _, last in {
    'world.call("south:purse", "add", 40)',
    'return world.call(self.state.to, "add", 40)',
    'world.write("south:purse", { add = { gold = 40 } }); return "cashed"',
    'local ok = pcall(world.call, "south:purse", "add", 40); if not ok then print("lost") end; return { ok = ok }',
    'local function pay(to) return world.call(to, "add", 40) + 1 end; return `paid {pay(self.state.to)}`',
    'local function pay() world.call("south:purse", "add", 20) end; world.all({ pay, pay })',
    'world.send("south:purse", "add", 40); world.sleep(10)',
    'world.send("south:purse", "add", 40); repeat world.sleep(10) until self.state.is_spent',
    'world.send("south:purse", "add", 20); world.call("south:purse", "add", 20)',
    'world.call("south:purse", "add", 40); world.emit("cashed"); return world.now()',
} do
    test(`it may destroy itself and then do {last}`, function()
        write_cheque(`world.destroy(); {last}`)
        pcall(sim.send, "hill:cheque", "cash")
        expect(outcome(), { 100, 140, false })
    end)
end

test("it may destroy itself last", function()
    write_cheque(`{PAY}; world.destroy()`)
    sim.send("hill:cheque", "cash")
    expect(outcome(), { 60, 140, false })
end)

local TELL = 'world.write("south:purse", { set = { told = true } })'

for _, cash in {
    `{TELL}; world.destroy(); {PAY}`,
    `world.destroy(); world.all(\{ function() {PAY} end, function() {TELL} end })`,
    'world.destroy(); world.all({ function() world.call("north:purse", "add", -40) end }); world.send("south:purse", "add", 40)',
    `{TELL}; local to = self.state.to; world.destroy(); world.call("north:purse", "add", -40); world.read(to); world.send(to, "add", 40)`,
    `{TELL}; world.destroy(); world.call("north:purse", "add", -40); world.emit("paid"); world.after(5, "cash"); world.write("south:purse", \{ add = \{ gold = 40 } })`,
} do
    for _, crash_ms in { false, 20, 60, 120, 200 } :: { any } do
        test(`it ends whole after {cash}, with its owner's crash at {crash_ms} ms`, function()
            write_cheque(`{cash}; return "cashed"`)
            local cashing = sim.start("hill:cheque", "cash")
            if crash_ms then
                sim.advance(crash_ms)
                sim.crash("hill:cheque")
            end
            expect(sim.wait(cashing), "cashed")
            expect(outcome(), { 60, 140, false })
        end)
    end
end

test("it loses no send if its script is too large for the search that would refuse it", function()
    local others = {}
    for n = 1, 1500 do
        others[n] = `s.f{n} = world.call(s.g, "a")`
    end
    write_cheque('world.destroy(); world.call("north:purse", "add", -40); world.send("south:purse", "add", 40)', `long = function(self) local s = self.state; {table.concat(others, "; ")} end,`)
    sim.send("hill:cheque", "cash")
    expect(outcome(), { 60, 140, false })
end)

test("it does not speak for a new object with its id", function()
    write_cheque(`{TELL}; world.destroy(); {PAY}`)
    local cashing = sim.start("hill:cheque", "cash")
    repeat
        sim.advance(5)
    until not pcall(sim.get, "hill:cheque")
    sim.spawn("hill:cheque")
    expect_error("not_found", sim.wait, cashing)
    expect(outcome(), { 60, 100, true })
end)

for name, rest in {
    ["uses its state"] = 'world.call(self.state.to, "add", 40)',
    ["sleeps"] = 'world.sleep(10); world.call("south:purse", "add", 40)',
} do
    test(`it ends whole if it destroys itself after an effect, calls and then {name}`, known_bug(523, "half paid", function()
        write_cheque(`{TELL}; world.destroy(); world.call("north:purse", "add", -40); {rest}`)
        pcall(sim.send, "hill:cheque", "cash")
        local north, south = table.unpack(outcome())
        assert(north + south == 200, "it is half paid")
    end))
end

test("a rival that waits for its lock is told at once that the object is gone", known_bug(581, "it got timeout", function()
    write_cheque(
        `world.lock("till"); world.call("north:purse", "add", 0); world.destroy(); for _ = 1, 40 do world.call("north:purse", "add", 0) end`,
        'rival = function() world.lock("till") end,'
    )
    sim.deploy("asker", 'return { ask = function() return select(2, pcall(world.call, "hill:cheque", "rival", nil, { timeout_ms = 1500 })).code end }')
    sim.spawn("hill:asker", { script = "asker" })
    sim.start("hill:cheque", "cash")
    sim.advance(60)
    local code = sim.send("hill:asker", "ask")
    assert(code == "not_found", `it got {code}`)
end))
