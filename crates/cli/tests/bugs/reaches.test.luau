-- Handlers that wait more than once keep only their reach. other-objects-in-turn.test.luau has what a hold must keep apart.

local CELL = [[
local cell = {}
function cell.visit(self) self.state.n += 1; return self.state.n end
function cell.get(self) return self.state.n end
function cell.set(self, event) self.state.n = event.args end
function cell.append(self, event) self.state.log ..= event.args .. " " end
function cell.where(self) return self.state.db end
function cell.peek(self) return world.read(self.state.db, { fresh = true }).state.n end
return cell
]]

local N = 12

local function cell(i: number): string
    return `c{i % 4}:cell-{i}`
end

local function open(handlers: string, state: any?, items: any?)
    sim.deploy("cell", CELL)
    sim.deploy("hall", `local m = \{}\nlocal function pay(id) world.write(id, \{ add = \{ n = 1 } }) end\n{handlers}\nreturn m`)
    sim.spawn("hall:it", { script = "hall", state = state, items = items })
    for _, id in { "db:cell", "slow:cell" } do
        sim.spawn(id, { script = "cell", state = { n = 0, log = "", db = "db:cell" } })
    end
    for i = 1, 2 * N do
        sim.spawn(cell(i), { script = "cell", state = { n = 0, log = "", db = "db:cell" } })
    end
    for i = 1, 4 do
        sim.send(cell(i), "get")
        sim.slow(cell(i), 10 * i)
    end
    sim.send("slow:cell", "get")
    sim.slow("slow:cell", 300)
end

local function start(name: string, args: any?): any
    return sim.start("hall:it", name, { args = args })
end

local function crowd(name: string): ({ any }, number)
    local since, pending, results = sim.now(), {}, {}
    for i = 1, N do
        pending[i] = start(name, { cell(i), cell(N + i) })
    end
    for i = 1, N do
        results[i] = sim.wait(pending[i]) or false
    end
    return results, sim.now() - since
end

local function n_of(id: string): number
    return sim.get(id).state.n
end

local function up_to(last: number): { number }
    local list = {}
    for i = 1, last do
        list[i] = i
    end
    return list
end

for title, body in
    {
        ["two writes"] = "pay(event.args[1]); pay(event.args[2])",
        ["a count and two calls"] = "self.state.n += 1; for _, id in event.args do world.call(id, 'visit') end",
        ["two writes and a count"] = "pay(event.args[1]); pay(event.args[2]); self.state.n += 1",
        ["a write and a bank from the state"] = "pay(event.args[1]); world.call(self.state.bank, 'visit')",
        ["a call, a fresh read and a record"] = "local id = event.args[1]; world.call(id, 'visit'); "
            .. "world.store('seen'):set(id, world.read(id, { fresh = true }).version)",
        ["calls in world.all"] = "local jobs = {}; for at, id in event.args do "
            .. "jobs[at] = function() return world.call(id, 'visit') end end; world.all(jobs)",
        ["a quote and a sale"] = "world.call(self.state.bank, 'get'); world.trade({ with = event.args[1], give = { apple = 1 } })",
        ["a sale, a write and a record"] = "world.trade({ with = event.args[1], give = { apple = 1 } }); "
            .. "pay(event.args[2]); table.insert(self.state.list, event.args[1])",
    }
do
    test(`{title} go side by side`, function()
        open(`function m.go(self, event) {body} end`, { n = 0, bank = "db:cell", list = {} }, { apple = 99 })
        local since = sim.now()
        sim.wait(start("go", { cell(4), cell(8) }))
        local alone = sim.now() - since
        local _, took = crowd("go")
        assert(took < 4 * alone, `{N} took {took} ms, and one took {alone}`)
    end)
end

test("tickets from before two waits are recorded in their order after them", function()
    open(
        [[function m.go(self, event)
            self.state.n += 1
            local ticket = self.state.n
            pay(event.args[1])
            world.call("db:cell", "append", ticket)
            pay(event.args[2])
            table.insert(self.state.list, ticket)
        end]],
        { n = 0, list = {} }
    )
    crowd("go")
    expect(sim.get("hall:it").state.list, up_to(N))
    expect(sim.get("db:cell").state.log, table.concat(up_to(N), " ") .. " ")
end)

test("a sum that is shown is no count", function()
    open(
        [[function m.go(self, event)
            local place = world.call("db:cell", "visit")
            pay(event.args[1])
            self.state.n += 1
            return self.state.n - place
        end]],
        { n = 0 }
    )
    expect(crowd("go"), table.create(N, 0))
end)

local SLOW_MOVE = [[function m.move(self)
    pay("slow:cell")
    pay(self.state.to)
    return self.state.mark
end
function m.redirect(self, event) self.state.to = event.args end
function m.stamp(self, event) self.state.mark = event.args end
function m.look(self, event) return world.read(event.args, { fresh = true }).state.n end]]

test("a route keeps its value until its last use", function()
    open(SLOW_MOVE, { to = cell(1) })
    local move = start("move")
    sim.advance(50)
    sim.wait(start("redirect", cell(2)))
    sim.wait(move)
    expect({ n_of(cell(1)), n_of(cell(2)) }, { 1, 0 })
end)

test("a handler of one turn passes, and counts as earlier", function()
    open(SLOW_MOVE, { to = cell(1), mark = "old" })
    local move = start("move")
    sim.advance(50)
    local since = sim.now()
    sim.wait(start("stamp", "new"))
    expect(sim.wait(start("look", cell(1))), 0)
    assert(sim.now() - since < 200, "they have waited")
    expect(sim.wait(move), "new")
end)

test("no one passes a handler that another has ended after", function()
    open(
        `{SLOW_MOVE:gsub("move%(self%)", '%0 world.emit("moves");')}\nfunction m.later() world.emit("later"); pay("db:cell") end`,
        { to = cell(1), mark = "old" }
    )
    local move = start("move")
    sim.advance(400)
    sim.wait(start("later"))
    local stamp = start("stamp", "new")
    expect(sim.wait(move), "old")
    sim.wait(stamp)
end)

test("no one passes a handler that a new owner has inherited", function()
    open(SLOW_MOVE, { to = cell(1) })
    sim.slow("slow:cell", 800)
    local move = start("move")
    sim.advance(100)
    sim.crash("hall:it")
    sim.wait(start("redirect", cell(2)))
    sim.wait(move)
    expect({ n_of(cell(1)), n_of(cell(2)) }, { 1, 0 })
end)

for title, credit in { ["one turn"] = "", ["one letter"] = "pay('db:cell')", ["a reach"] = "pay('db:cell'); pay('c1:cell-5')" } do
    test(`an audit sees no effect of a later handler of {title}, whose client has acted on its answer`, function()
        open(
            `function m.credit(self) self.state.dues += 1; {credit} end\n`
                .. `function m.audit(self) local dues = self.state.dues; pay("slow:cell"); pay("slow:cell"); `
                .. `local paid = world.call("{cell(2)}", "get"); pay("db:cell"); return paid - dues end`,
            { dues = 0 }
        )
        start("credit")
        local audit = start("audit")
        sim.advance(250)
        sim.send(cell(2), "visit")
        sim.wait(start("credit"))
        sim.send(cell(2), "visit")
        assert(sim.wait(audit) <= 0, "it has seen a payment whose credit it has missed")
    end)
end

for title, credit in { ["one turn"] = "", ["one letter"] = "pay('db:cell')", ["a reach"] = "pay('db:cell'); pay('c1:cell-5')" } do
    test(`an audit that resets the number that it has read sees no effect of a later handler of {title}`, function()
        open(
            `function m.credit(self) self.state.dues += 1; {credit} end\n`
                .. `function m.audit(self) local dues = self.state.dues; self.state.dues = 0; pay("slow:cell"); pay("slow:cell"); `
                .. `local paid = world.call("{cell(2)}", "get"); pay("db:cell"); return paid - dues end`,
            { dues = 1 }
        )
        sim.send(cell(2), "visit")
        local busy = start("credit")
        sim.wait(busy)
        sim.send(cell(2), "visit")
        local audit = start("audit")
        sim.advance(250)
        sim.wait(start("credit"))
        sim.send(cell(2), "visit")
        expect(sim.wait(audit), 0)
    end)
end

test("a later reach changes nothing that an audit has only read, or its first letter could carry the news", function()
    open(
        `function m.credit(self) self.state.dues += 1; pay("db:cell"); pay("c1:cell-5") end\n`
            .. `function m.audit(self) local dues = self.state.dues; pay("slow:cell"); pay("slow:cell"); `
            .. `local paid = world.read("{cell(2)}", \{ fresh = true }).state.n; pay("c3:cell-3"); return paid - dues end`,
        { dues = 0 }
    )
    local audit = start("audit")
    sim.advance(100)
    local credit = start("credit")
    while n_of("db:cell") == 0 do
        sim.advance(20)
    end
    sim.send(cell(2), "visit")
    expect(sim.wait(audit), 0)
    sim.wait(credit)
end)

test("one client's events draw their tickets in its order, though their knocks take different times", function()
    open(
        [[function m.go(self, event)
            self.state.n += 1
            local ticket = self.state.n
            pay(event.args[1])
            pay(event.args[2])
            return ticket
        end]],
        { n = 0 }
    )
    expect(crowd("go"), up_to(N))
end)

test("a leaf that reads waits for every reach", function()
    open([[function m.move() pay("slow:cell"); pay("db:cell"); pay("c1:cell-1") end
        function m.ask() return world.call("c2:cell-2", "peek") end]])
    local move = start("move")
    sim.advance(50)
    expect(sim.wait(start("ask")), 1)
    sim.wait(move)
end)

test("a closing view waits for an older reach", function()
    open([[function m.move() pay("slow:cell"); pay("db:cell"); pay("c1:cell-1") end
        function m.ask()
            pay("c2:cell-2")
            return world.read("db:cell", { fresh = true }).state.n
        end]])
    local move = start("move")
    sim.advance(50)
    expect(sim.wait(start("ask")), 1)
    sim.wait(move)
end)

test("a send stays behind an older handler's later write, and a write behind its later send", function()
    open([[function m.first()
            pay("slow:cell")
            world.call("db:cell", "append", "a")
            pay("slow:cell")
            world.send("db:cell", "append", "b")
        end
        function m.sends() world.send("db:cell", "append", "c") end
        function m.calls() world.call("db:cell", "append", "d") end]])
    start("calls")
    local first = start("first")
    sim.advance(800)
    local sends, calls = start("sends"), start("calls")
    for _, one in { first, sends, calls } do
        sim.wait(one)
    end
    sim.advance(100)
    assert(string.find(sim.get("db:cell").state.log, "^d a b "), sim.get("db:cell").state.log)
end)

test("`hold = true` keeps all others out", function()
    open([[function m.first() world.write("slow:cell", { add = { n = 1 } }, { hold = true }); pay("c1:cell-1"); pay("db:cell") end
        function m.second() pay("c2:cell-2"); return world.read("c1:cell-1", { fresh = true }).state.n end
        function m.third() pay("c2:cell-2") end]])
    local first, since = start("first"), sim.now()
    sim.advance(50)
    sim.wait(start("third"))
    assert(sim.now() - since > 300, "it has not waited")
    sim.wait(first)
end)

test("a reader passes a holder whose callee is brief, unless the holder has used what it reads", function()
    open([[function m.go() pay(world.call("slow:cell", "where")); pay("c1:cell-1") end
        function m.look(_, event) return world.read(event.args, { fresh = true }).state.n end]])
    local go, since = start("go"), sim.now()
    sim.advance(50)
    expect(sim.wait(start("look", "db:cell")), 0)
    assert(sim.now() - since < 200, "it has waited")
    sim.wait(start("look", "slow:cell"))
    expect(n_of("db:cell"), 1)
    sim.wait(go)
end)

test("open callers finish on the code that they asked about, though a deploy has made their callee deep", function()
    open([[function m.go(_, event) pay("slow:cell"); return world.call(event.args[1], "visit") end]])
    local pending = {}
    for i = 1, 3 do
        pending[i] = start("go", { cell(i) })
    end
    sim.wait(pending[1])
    for i = 4, 6 do
        pending[i] = start("go", { cell(i) })
    end
    sim.advance(150)
    sim.deploy("cell", (string.gsub(CELL, "visit%(self%)", "%0 world.write(self.state.db, { add = { n = 1 } });")))
    for i = 4, 6 do
        expect(sim.wait(pending[i]), 1)
    end
    expect(n_of("db:cell"), 0)
    sim.advance(1000)
    expect(sim.wait(start("go", { cell(7) })), 1)
    expect(n_of("db:cell"), 1)
end)

test("a branch that never runs does not wait for its failed callee", function()
    open([[function m.go(_, event)
        pay(event.args[1])
        if event.args[3] then world.call("slow:cell", "visit") end
        pay(event.args[2])
    end]])
    sim.slow("slow:cell", 20000)
    local _, took = crowd("go")
    assert(took < 3000, `they took {took} ms`)
end)

test("a buyer who comes again keeps back only that buyer's letters", function()
    open(
        [[function m.buy(_, event)
            world.trade({ with = event.args, give = { apple = 1 } }, { timeout_ms = 9000 })
            pay(event.args)
        end]],
        nil,
        { apple = 99 }
    )
    local slow = { start("buy", "slow:cell") }
    sim.advance(400)
    for i = 2, 4 do
        slow[i] = start("buy", "slow:cell")
    end
    for _ = 1, 20 do
        local since = sim.now()
        sim.wait(start("buy", cell(1)))
        assert(sim.now() - since < 150, `another buyer took {sim.now() - since} ms`)
        sim.advance(50)
    end
    for _, one in slow do
        sim.wait(one)
    end
    expect(n_of("slow:cell"), 4)
end)

test("an older handler gets the last apple, though a younger one has asked for it first", function()
    open(
        [[function m.buy(_, event)
            pay(event.args)
            return (pcall(world.trade, { with = event.args, give = { apple = 1 } }))
        end]],
        nil,
        { apple = 1 }
    )
    local older = start("buy", "slow:cell")
    sim.advance(10)
    local younger = start("buy", cell(1))
    expect({ sim.wait(older), sim.wait(younger) }, { true, false })
end)

test("an older handler's count does not wait for a younger one's vote", function()
    open(
        [[function m.count(self) pay("slow:cell"); pay("c2:cell-2"); return (world.count(self.id, "apple")) end
        function m.buy() pay("c1:cell-1"); world.trade({ with = "c1:cell-1", give = { apple = 1 } }) end]],
        nil,
        { apple = 5 }
    )
    local count, since = start("count"), sim.now()
    sim.advance(10)
    local buy = start("buy")
    expect(sim.wait(count), 5)
    sim.wait(buy)
    assert(sim.now() - since < 1000, `they took {sim.now() - since} ms`)
end)

local LOAN = 'function m.loan(self) pay("c2:cell-2"); self.state.gold -= 100; pay("slow:cell"); self.state.gold += 100 end\n'

for title, ending in
    {
        ["is put in a store's table"] = "record.gold = self.state.gold",
        ["is kept through a sleep"] = 'local gold = self.state.gold; world.sleep(10, { hold = false }); '
            .. 'world.store("s"):set("ann", { gold = gold })',
    }
do
    test(`a sum that {title} is no count`, function()
        open(
            `{LOAN}function m.join() world.store("s"):set("ann", \{}) end\n`
                .. `function m.deposit(self) local record = world.store("s"):get("ann"); pay("c1:cell-1"); pay("c1:cell-1"); `
                .. `self.state.gold += 5; {ending} end`,
            { gold = 100 }
        )
        sim.wait(start("join"))
        local loan = start("loan")
        sim.advance(30)
        sim.wait(start("deposit"))
        sim.wait(loan)
        expect(sim.store("hall:it", "s").ann.gold, 105)
    end)
end

test("views in a loop are no closing views, so they never see half a move", function()
    open([[function m.audit(_, event)
            pay("db:cell")
            pay("db:cell")
            local total = 0
            for _, id in event.args do
                total += world.read(id, { fresh = true }).state.n
            end
            return total
        end
        function m.move() world.write("c1:cell-1", { add = { n = -1 } }); pay("c2:cell-2") end]])
    local audit = start("audit", { cell(1), "slow:cell", cell(2) })
    for _ = 1, 20 do
        sim.advance(50)
        start("move")
    end
    expect(sim.wait(audit), 0)
end)

test("a count of the object's own items after a wait keeps an edition limited", function()
    open([[function m.craft(self, event)
        pay(event.args)
        if world.count(self.id, "creator/gem") >= 1 then
            return false
        end
        pay(event.args)
        world.mint("gem")
        return true
    end]])
    local pending = { start("craft", "slow:cell"), start("craft", cell(3)), start("craft", cell(1)) }
    expect({ sim.wait(pending[1]), sim.wait(pending[2]), sim.wait(pending[3]) }, { true, false, false })
end)

for title, check in { ["read"] = "assert(self.state.lots > 0)", ["changed"] = "self.state.lots -= 1" } do
    test(`a later handler's send waits for an earlier one that has {title} what it changes`, function()
        open(
            `function m.bid(self) {check}; pay("slow:cell"); pay("db:cell"); pay("c3:cell-3") end\n`
                .. 'function m.close(self) self.state.lots = 0; world.send("teller:it", "total"); pay("c2:cell-2"); pay("c2:cell-2") end',
            { lots = 5 }
        )
        sim.deploy(
            "teller",
            'return { total = function(self) self.state.pot = world.read("db:cell", { fresh = true }).state.n end }'
        )
        sim.spawn("teller:it", { script = "teller" })
        local bid = start("bid")
        sim.advance(if title == "read" then 50 else 400)
        sim.wait(start("close"))
        sim.wait(bid)
        sim.advance(1000)
        expect(sim.get("teller:it").state.pot, 1)
    end)
end

test("a timer that clashes with nothing keeps no callee from passing", function()
    open(
        [[function m._init() world.every(50, "_tick") end
        function m._tick(self) self.state.ticks += 1 end
        function m.give(self, event)
            pay("slow:cell")
            world.write(event.args, { add = { gold = 1 } })
            self.state.gold -= 1
        end]],
        { gold = 10, ticks = 0 }
    )
    sim.spawn("other:it", { script = "hall", state = { gold = 10, ticks = 0 } })
    sim.advance(200)
    local ours, theirs = start("give", "other:it"), sim.start("other:it", "give", { args = "hall:it" })
    sim.wait(ours)
    sim.wait(theirs)
end)

for gap = 250, 350, 25 do
    test(`a vote {gap} ms behind holds nothing that an older handler's callee may burn`, function()
        open([[function m.spend() pay("slow:cell"); local ok = pcall(world.call, "bag:it", "burn"); pay("c2:cell-2"); return ok end
            function m.take(_, event) pay("c0:cell-4"); return (pcall(world.trade, { with = event.avatar, take = { ["creator/gem"] = 1 } })) end
            function m.busy() pay("c3:cell-3"); pay("c3:cell-3") end]])
        sim.deploy("bag", 'return { mint = function() world.mint("gem") end, burn = function() world.burn("creator/gem") end }')
        sim.spawn("bag:it", { script = "bag" })
        sim.send("bag:it", "mint")
        start("busy")
        sim.advance(5)
        local spend = start("spend")
        sim.advance(gap)
        local take = sim.start("hall:it", "take", { avatar = "bag:it", offer = { give = { ["creator/gem"] = 1 } } })
        expect({ sim.wait(spend), sim.wait(take) }, { true, false })
    end)
end

test("a callee whose _init is under way may call back", function()
    open(
        [[function m.register(self) self.state.pets += 1; return self.state.pets end
        function m.greet(self) local before = self.state.pets; pay("db:cell"); return world.call("pet:it", "number") + before + self.state.pets - 1 end
        function m.busy() pay("slow:cell"); pay("slow:cell") end]],
        { pets = 0 }
    )
    sim.deploy(
        "pet",
        [[local pet = {}
        function pet._init(self)
            for _ = 1, 4 do
                world.write("slow:cell", { add = { n = 1 } })
            end
            self.state.number = world.call("hall:it", "register")
        end
        function pet.number(self) return self.state.number end
        return pet]]
    )
    sim.spawn("pet:it", { script = "pet" })
    start("busy")
    sim.advance(100)
    expect(sim.wait(start("greet")), 1)
end)

test("options from the state may say `hold = true`", function()
    open(
        [[function m.first(self) pay("c1:cell-1"); world.write("slow:cell", { add = { n = 1 } }, self.state.how); pay("c1:cell-1") end
        function m.second() pay("c2:cell-2"); pay("c2:cell-2") end]],
        { how = { hold = true } }
    )
    local first, since = start("first"), sim.now()
    sim.advance(50)
    sim.wait(start("second"))
    assert(sim.now() - since > 300, "it has not waited")
    sim.wait(first)
end)

local REFUND = "function m.refund(self) self.state.refunded = self.state.closed and not self.state.paid end\n"

for title, close in { ["one turn"] = "", ["a reach"] = 'pay("c1:cell-1"); pay("c1:cell-1");' } do
    test(`no one sees a later timer of {title} without an earlier one`, function()
        open(
            `{REFUND}function m.arm() world.after(100, "_pay"); world.after(200, "_close") end\n`
                .. 'function m._pay(self) pay("slow:cell"); pay("slow:cell"); self.state.paid = true end\n'
                .. `function m._close(self) {close} self.state.closed = true end`
        )
        sim.wait(start("arm"))
        sim.advance(650)
        sim.wait(start("refund"))
        sim.advance(1000)
        assert(not sim.get("hall:it").state.refunded, "it was refunded")
    end)
end

test("no client sees a client's later event without its earlier one, which has had an effect", function()
    open(
        `{REFUND}function m.settle(self) self.state.n = 1; pay("slow:cell"); pay("slow:cell"); self.state.paid = true end\n`
            .. 'function m.close(self) pay("c1:cell-1"); pay("c1:cell-1"); self.state.closed = true end'
    )
    start("settle")
    sim.advance(350)
    start("close")
    sim.advance(200)
    sim.wait(start("refund"))
    assert(not sim.get("hall:it").state.refunded, "it was refunded")
end)

for title, close in { ["one turn"] = "world.now();", ["a reach"] = 'pay("c1:cell-1"); pay("c1:cell-1");' } do
    test(`nor does another object's call, after a later event of {title}`, function()
        open(
            `{REFUND}function m.settle(self) self.state.n = 1; pay("slow:cell"); pay("slow:cell"); self.state.paid = true end\n`
                .. `function m.close(self) {close} self.state.closed = true end\n`
                .. 'function m.claim() world.call("hall:it", "refund") end'
        )
        sim.spawn("db:hall", { script = "hall" })
        start("settle")
        sim.advance(350)
        start("close")
        sim.advance(200)
        sim.send("db:hall", "claim")
        assert(not sim.get("hall:it").state.refunded, "it has refunded")
    end)
end

-- The first event draws a ticket, and must then wait for an older handler that has yet to write to `db:cell`.
local DRAWS = {
    ["one turn"] = "",
    ["a read"] = "world.read(id, { fresh = true })",
    ["one write"] = "pay(id)",
    ["one call"] = "world.call(id, 'visit')",
    ["a write and a record"] = "pay(id); world.store('paid'):set(id, true)",
    ["a reach"] = "pay(id); pay(id)",
}
for _, first in { "one write", "one call", "a reach" } do
    for second, body in DRAWS do
        test(`a client's event of {second} draws its ticket after its earlier one of {first}, which waits`, function()
            local draw = "local id = event.args; self.state.n += 1; world.store('tickets'):set(id, self.state.n)"
            open(
                `function m.first(self, event) {draw}; {DRAWS[first]} end\nfunction m.second(self, event) {draw}; {body} end\n`
                    .. 'function m.older() for _ = 1, 3 do pay("c0:cell-4") end; pay("db:cell"); pay("c0:cell-4") end',
                { n = 0 }
            )
            start("older")
            sim.advance(20)
            local one = start("first", "db:cell")
            sim.advance(50)
            sim.wait(start("second", cell(1)))
            sim.wait(one)
            expect(sim.store("hall:it", "tickets"), { ["db:cell"] = 1, [cell(1)] = 2 })
        end)
    end
end

test("a client's later event passes its earlier one that waits for an overdue letter, or that it does not clash with", function()
    open(
        [[function m.draw(self, event) self.state.n += 1; pay(event.args) end
        function m.other(self) self.state.other = true end
        function m.older() pay("slow:cell"); pay("db:cell"); pay("slow:cell") end]],
        { n = 0 }
    )
    sim.slow("slow:cell", 3000)
    start("older")
    start("draw", "db:cell")
    local since = sim.now()
    sim.wait(start("other"))
    assert(sim.now() - since < 100, "the other event has waited")
    sim.wait(start("draw", cell(1)))
    assert(sim.now() - since < 600, "the draw has waited too long")
end)

test("a long wait for rivals costs a first letter none of its time", function()
    open('function m.go(self) self.state.n += 1; pay("slow:cell"); pay("c1:cell-1"); pay("slow:cell") end', { n = 0 })
    crowd("go")
    expect(n_of("slow:cell"), 2 * N)
end)

test("a closing view of a caller does not wait for an older write that this caller keeps out", function()
    open(
        [[function m.first(self) self.state.n += 1; pay("other:it") end
        function m.second() pay("c1:cell-1"); return world.read("other:it", { fresh = true }).state.n end
        function m.outer(self)
            local before = self.state.n
            world.write("slow:cell", { add = { n = 1 } }, { hold = true })
            self.state.n = before + world.call("hall:it", "second")
        end]],
        { n = 0 }
    )
    sim.spawn("other:it", { script = "hall", state = { n = 0 } })
    local outer = sim.start("other:it", "outer")
    sim.advance(50)
    sim.wait(start("first"))
    sim.wait(outer)
    expect(n_of("other:it"), 1)
end)
