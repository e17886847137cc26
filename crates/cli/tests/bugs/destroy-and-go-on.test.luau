-- A cheque debits one purse and credits another. Its object's removal does not come between the two.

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

local TAKE = 'world.call("north:purse", "add", -40)'

for _, rest in {
    PAY,
    `{TAKE}; world.call(self.state.to, "add", 40)`,
    `{TAKE}; world.send("south:purse", "add", 40)`,
    'world.write("north:purse", { add = { gold = -40 } }); world.send("south:purse", "add", 40)',
    `{TAKE}; world.spawn(\{ name = "receipt" }); world.read("hill:receipt"); world.send("south:purse", "add", 40)`,
    `local function take() {TAKE} end; take(); pcall(world.send, "south:purse", "add", 40)`,
    'world.send("north:purse", "add", -40); world.lock("till"); world.call("south:purse", "add", 40)',
    'world.send("north:purse", "add", -40); world.sleep(100, { hold = true }); world.send("south:purse", "add", 40)',
    `self.state.owed = 30; {TAKE}; self.state.owed += 10; world.read("north:purse"); world.call(self.state.to, "add", self.state.owed)`,
    `world.store("owed"):set("south", 40); {TAKE}; world.call(self.state.to, "add", world.store("owed"):get("south"))`,
    `{TAKE}; world.destroy(); world.call(self.state.to, "add", 40)`,
} do
    for _, crash_ms in { false, 20, 120 } :: { any } do
        test(`it ends whole if it destroys itself and then does {rest}, with its owner's crash at {crash_ms} ms`, function()
            write_cheque(`world.destroy(); {rest}`)
            local cashing = sim.start("hill:cheque", "cash")
            if crash_ms then
                sim.advance(crash_ms)
                sim.crash("hill:cheque")
            end
            sim.wait(cashing)
            expect(outcome(), { 60, 140, false })
        end)
    end
end

for _, rest in {
    'world.send("north:purse", "add", -40); world.sleep(10); world.send("south:purse", "add", 40)',
    'world.send("south:purse", "add", 40); repeat world.sleep(10) until self.state.is_spent',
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

test("its id is free only when it has ended", function()
    write_cheque(`{TELL}; world.destroy(); {PAY}`)
    local cashing = sim.start("hill:cheque", "cash")
    sim.advance(100)
    expect_error("exists", sim.spawn, "hill:cheque")
    sim.wait(cashing)
    sim.spawn("hill:cheque")
    expect(outcome(), { 60, 140, true })
end)

test("one that has nothing left to do gives its answer, though its id is taken anew", function()
    write_cheque(`world.destroy(); world.write("north:purse", \{ add = \{ gold = -40 } }); return "cashed"`)
    local cashing = sim.start("hill:cheque", "cash")
    sim.advance(50)
    sim.spawn("hill:cheque")
    expect({ sim.wait(cashing), outcome() }, { "cashed", { 60, 100, true } })
end)

test("a sleep that lets others in ends it, and its error says that it had an effect", function()
    write_cheque(`{TELL}; world.destroy(); {TAKE}; world.sleep(100000); world.call("south:purse", "add", 40)`)
    expect(expect_error("not_found", sim.send, "hill:cheque", "cash").had_effect, true)
    expect(outcome(), { 60, 100, false })
end)

test("an error after the destroy's turn leaves the object destroyed, and one in that turn leaves it whole", function()
    write_cheque(`world.destroy(); assert(event.args); {TAKE}; self.state.to = nil; error("torn")`)
    expect(expect_error("script_error", sim.send, "hill:cheque", "cash").had_effect, nil)
    expect(outcome(), { 100, 100, true })
    expect(expect_error("script_error", sim.send, "hill:cheque", "cash", { args = true }).had_effect, true)
    expect(outcome(), { 60, 100, false })
end)

for _, crashes in { false, true } do
    test(`meanwhile it takes no event, write, send, item or timer{if crashes then ", through a crash" else ""}`, function()
        write_cheque(
            `world.every(10, "tick"); world.destroy(); for _ = 1, 20 do world.call("north:purse", "add", -2) end; world.call(self.state.to, "add", 40)`,
            'tick = function() world.send("south:purse", "add", 1000) end,'
        )
        sim.deploy("giver", [[return {
            trade = function() world.trade({ with = "hill:cheque", give = { coins = 1 } }) end,
            post = function() world.send("hill:cheque", "tick") end,
        }]])
        sim.spawn("dale:giver", { script = "giver", items = { coins = 5 } })
        local cashing = sim.start("hill:cheque", "cash")
        sim.advance(300)
        if crashes then
            sim.crash("hill:cheque")
            sim.advance(500)
        end
        expect_error("not_found", sim.send, "hill:cheque", "tick")
        expect_error("not_found", sim.write, "hill:cheque", { set = { to = "north:purse" } })
        expect_error("not_found", sim.write, "hill:cheque", { mint = { coins = 1 } })
        expect_error("not_found", sim.send, "dale:giver", "trade")
        sim.send("dale:giver", "post")
        expect(sim.get("hill:cheque").state.to, "south:purse")
        sim.wait(cashing)
        expect({ outcome(), sim.get("dale:giver").items.coins, #sim.failed("dale:giver") }, { { 60, 140, false }, 5, 1 })
    end)

    test(`a caller goes on after its call back has destroyed its object{if crashes then ", through a crash" else ""}`, function()
        write_cheque(
            `world.call("dale:clerk", "stamp"); {TAKE}; world.call(self.state.to, "add", self.state.owed); return "cashed"`,
            "void = function(self) self.state.owed = 40; world.destroy() end,"
        )
        sim.deploy("clerk", 'return { stamp = function(_, event) world.call(event.from, "void"); world.sleep(200) end }')
        sim.spawn("dale:clerk", { script = "clerk" })
        local cashing = sim.start("hill:cheque", "cash")
        sim.advance(150)
        if crashes then
            sim.crash("hill:cheque")
        end
        expect({ sim.wait(cashing), outcome() }, { "cashed", { 60, 140, false } })
    end)
end

test("a start that destroys its object and then fails is not tried again", function()
    write_cheque("")
    sim.deploy("spark", `return \{ _init = function(self) world.destroy(); {TAKE}; self.state.n = 1; error("out") end }`)
    sim.spawn("hill:spark", { script = "spark" })
    sim.advance(10000)
    expect({ sim.get("north:purse").state.gold, (pcall(sim.get, "hill:spark")) }, { 60, false })
end)

test("a rival that waits for its lock is told at once that the object is gone", function()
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
end)
