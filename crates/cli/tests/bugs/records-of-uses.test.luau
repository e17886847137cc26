-- What handlers really use decides their order. ../two_ways compares many more handlers with their runs one at a time.

local known_bug = require("./known_bug")

local function open(handlers: string, state: any?, items: any?)
    sim.deploy("hall", `local m, rows = \{}, world.store("rows")\nlocal function pay(id) world.write(id, \{ add = \{ n = 1 } }) end\n{handlers}\nreturn m`)
    sim.spawn("hall:it", { script = "hall", state = state, items = items })
    for region, ms in { slow = 100, fast = 10 } do
        sim.spawn(`{region}:books`, { state = { n = 0 } })
        sim.slow(`{region}:books`, ms)
    end
end

local function state(): any
    return sim.get("hall:it").state
end

local function expect_no_miss()
    for _, line in sim.logs() do
        assert(not string.find(line.text, "more than its code showed", 1, true), line.text)
    end
end

-- Each of these once went beyond the reach that the walk had found at its first wait.
local ONCE_MISSED = {
    ["a table of zeros"] = 'pay("fast:books"); pay("fast:books"); for team, score in { red = 0 } do self.state[team] = score end',
    ["a list of legs"] = [[local legs = {}; pay("fast:books")
        for _, id in event.args do table.insert(legs, { with = id, give = { coins = 1 } }) end
        world.trade(legs)]],
    ["a row in a field"] = 'pay("fast:books"); pay("fast:books"); self.state.top = rows:get("ann"); self.state.top.n += 1',
    ["a row in a row"] = 'pay("fast:books"); pay("fast:books"); local bo = rows:get("bo"); bo.it = rows:get("ann"); bo.it.n += 1',
    ["a row that a field took earlier"] = 'self.state.map.it = rows:get("ann"); pay("fast:books"); self.state.map.it.n = 5; pay("fast:books")',
    ["a store from a branch"] = 'world.all({ function() return rows end, function() pay("fast:books") end })[1]:set("cy", 1)',
    ["six unpacked values"] = [[local order = { 1, 2, 3, 4, 5, "slow:books" }; pay("fast:books")
        local function ship(_, _, _, _, _, to) pay(to) end
        ship(table.unpack(order))]],
    ["a table of defaults"] = [[local usual = { to = "fast:books" }; local order = setmetatable({}, { __index = usual })
        pay("fast:books"); usual.to = "slow:books"; pay(order.to)]],
    ["a shared store before a sleep"] = [[pay("fast:books"); pay("fast:books"); local store
        local function rest() store:set("cy", 1); world.sleep(1) end
        store = rows; rest()]],
}
for name, body in ONCE_MISSED do
    test(`the walk follows {name}`, function()
        local fill = 'function m.fill() rows:set("ann", { n = 1 }); rows:set("bo", { n = 1 }) end'
        open(`{fill}\nfunction m.go(self, event)\n{body}\nreturn "done" end`, { map = {} }, { coins = 9 })
        sim.send("hall:it", "fill")
        expect(sim.send("hall:it", "go", { args = { "fast:books", "slow:books" } }), "done")
        expect_no_miss()
    end)
end

test("the reach keeps a trade that has lacked items until its handler has heard of that", function()
    open([[function m.draw(self, event)
        pay("fast:books")
        local jobs = {}
        for _, winner in event.args do
            table.insert(jobs, function()
                local is_paid = pcall(world.trade, { with = winner, give = { coins = 10 } })
                self.state[winner] = if is_paid then "paid" else "owed"
            end)
        end
        world.all(jobs)
    end]], {}, { coins = 35 })
    local winners = {}
    for at = 1, 20 do
        winners[at] = `player{at}`
        sim.spawn(winners[at])
    end
    sim.send("hall:it", "draw", { args = winners })
    for _, winner in winners do
        expect(state()[winner], if sim.get(winner).items.coins then "paid" else "owed")
    end
    expect_no_miss()
end)

test("counts in a loop, under a computed key, in a helper and inside pcall are all seen as counts", function()
    open([[local function add(state, field, by) state[field] += by end
        function m.go(self, event)
            pay("fast:books")
            for at = 1, 2 do self.state.n += at end
            add(self.state, event.args, 1)
            pcall(function() self.state.n = self.state.n + event.args.missing end)
            pay("slow:books")
            self.state.n -= if event.args == "n" then 1 else 2
        end]], { n = 0 })
    local since, pending = sim.now(), {}
    for at = 1, 10 do
        pending[at] = sim.start("hall:it", "go", { args = "n" })
    end
    for _, event in pending do
        sim.wait(event)
    end
    assert(sim.now() - since < 600, "they went one at a time")
    expect(state().n, 30)
    expect_no_miss()
end)

for _, cause in { 'world.send(self.id, "ready")', 'world.call("fast:kitchen", "answer")', 'world.send("fast:kitchen", "write_back")' } do
    for _, options in { "nil", "{ hold = true }" } do
        test(`what {cause} causes comes after its handler, whose write has the options {options}`, function()
            local order = `{cause}; world.write("slow:books", \{}, {options}); pay("slow:books"); self.state.status = "cooking"`
            open(`function m.ready(self) self.state.status = "ready" end\nfunction m.order(self) {order} end`)
            sim.deploy("kitchen", [[return { answer = function(_, event) world.send(event.from, "ready") end,
                write_back = function(_, event) world.write(event.from, { set = { status = "ready" } }) end }]])
            sim.spawn("fast:kitchen", { script = "kitchen" })
            sim.send("hall:it", "order")
            sim.advance(200)
            expect(state().status, "ready")
        end)
    end
end

for _, answer in { 'world.send(event.args, "clear")', 'world.send(self.id, "write_back", event.args)' } do
    test(`what a leaf causes by {answer} comes after its caller's count`, function()
        open([[function m.order(self) world.call("slow:kitchen", "answer", self.id); self.state.open += 1 end
            function m.clear(self) self.state.open = 0 end]], { open = 0 })
        local write_back = "write_back = function(_, event) world.write(event.args, { set = { open = 0 } }) end"
        sim.deploy("kitchen", `return \{ answer = function(self, event) {answer}; world.sleep(300) end, {write_back} }`)
        sim.spawn("slow:kitchen", { script = "kitchen" })
        for _ = 1, 3 do
            sim.send("hall:it", "order")
            sim.advance(300)
            expect(state().open, 0)
        end
    end)
end

test("a send that looks at a count is not kept out for good by a stream of those who count", function()
    open([[function m.order(self) pay("slow:books"); self.state.sold += 1 end
        function m.ask(self) world.send(self.id, "note") end
        function m.note(self) self.state.noted = self.state.sold end]], { sold = 0 })
    for at = 1, 60 do
        sim.start("hall:it", if at == 20 then "ask" else "order")
        sim.advance(10)
    end
    expect(state().noted >= 19, true)
end)

-- Sends `second` at each of several moments after `first`, and has `check` look at each outcome.
local function overlap(initial: any, options: any, check: (any, any) -> ())
    for gap_ms = 5, 205, 20 do
        local id = `hall:gap{gap_ms}`
        sim.spawn(id, { script = "hall", state = initial, items = { coins = 9 } })
        local first = sim.start(id, "first")
        sim.advance(gap_ms)
        local second = sim.start(id, "second", options)
        local answers = { sim.wait(first) or false, sim.wait(second) or false }
        sim.advance(1000)
        check(sim.get(id).state, answers)
    end
end

test("a look at a sum sees no half of a later handler", function()
    open([[function m.first(self) pay("slow:books"); self.state.total += 10; self.state.funded = self.state.total >= 100 end
        function m.second(self) pay("fast:books"); self.state.total += 95; pay("fast:books"); world.read("slow:books", { fresh = true }); self.state.total -= 95 end]])
    overlap({ total = 0 }, nil, function(fund)
        expect(fund, { total = 10, funded = false })
    end)
end)

test("timers fall due in the order of their handlers", function()
    open([[function m.first(self) self.state.wanted = "open"; pay("slow:books"); pay("slow:books"); world.after(500, "_open") end
        function m.second(self) self.state.wanted = "closed"; world.after(500, "_close"); pay("fast:books"); pay("fast:books") end
        function m._open(self) self.state.door = "open" end
        function m._close(self) self.state.door = "closed" end]])
    overlap({}, nil, function(door)
        expect(door.door, door.wanted)
    end)
end)

test("no offer passes a handler that has found none, and waits for its trade", function()
    open([[function m.first(self)
            pay("fast:books")
            local is_sold = world.offer("ann") ~= nil
            world.trade({ with = "slow:books", give = { coins = 1 } })
            self.state.closed = true
            return is_sold
        end
        function m.second(self) return not self.state.closed end]])
    sim.spawn("ann", { items = { coins = 9 } })
    overlap({}, { avatar = "ann", offer = { give = { coins = 1 }, lasts_ms = 9000 } }, function(_, answers)
        expect(answers[1], answers[2])
    end)
end)

local GUILD = [[local guild = {}
function guild.give(self, event)
    self.state.given_at = world.now()
    world.write(self.state.books, { add = { n = 1 } })
    world.write(self.state.books, { add = { n = 1 } })
    world.write(event.args, { add = { honour = 10 } })
    self.state.honour += 1
end
function guild.ring(self) self.state.rung_at = world.now() end
function guild.close(self) self.state.closed_at = world.now() end
function guild.audit(self) assert(self.state.honour > 0 or not self.state.closed_at, "it sees the later event alone") end
function guild.settle(self, event)
    self.state.given_at = world.now()
    world.write(self.state.books, { add = { n = 1 } })
    world.write(self.state.books, { add = { n = 1 } })
    world.call(event.args, "audit")
    self.state.honour += 1
end
return guild]]

-- Two guilds each get `handler` for the other, and then `later`. Returns how the two handlers end.
local function cross(handler: string, later: string): { string }
    sim.deploy("guild", GUILD)
    local pending, ends = {}, {}
    for _, side in { "east", "west" } do
        sim.spawn(`far{side}:books`)
        sim.spawn(`{side}:guild`, { script = "guild", state = { honour = 0, books = `far{side}:books` } })
        sim.send(`{side}:guild`, "audit")
        sim.slow(`far{side}:books`, 100)
    end
    -- A busy object's handlers keep reaches, even for a call.
    for own, other in { east = "west", west = "east" } do
        sim.start(`{own}:guild`, "ring")
        table.insert(pending, sim.start(`{own}:guild`, handler, { args = `{other}:guild` }))
    end
    sim.advance(150)
    sim.start("east:guild", later)
    sim.start("west:guild", later)
    for at, event in pending do
        local worked, problem = pcall(sim.wait, event)
        ends[at] = if worked then "done" else problem.code
    end
    table.sort(ends)
    return ends
end

test("two guilds that give to each other both finish, whatever else has come and gone", function()
    expect(cross("give", "ring"), { "done", "done" })
    expect({ sim.get("east:guild").state.honour, sim.get("west:guild").state.honour }, { 11, 11 })
end)

test("even in a deadlock, no letter sees a later event without an earlier one", function()
    for _, ending in cross("settle", "close") do
        assert(ending == "done" or ending == "conflict", ending)
    end
end)

-- The shop causes `_cook`, whose letter to the shop waits for it. The shop's question then closes a deadlock.
local KITCHEN = [[return {
    take = function(self) world.send(self.id, "_cook") end,
    _cook = function(self) self.state.flour -= 1; world.write("fast:books", {}); %s; self.state.dishes = 1 end,
    stock = function(self) return self.state.flour end,
}]]
local ENDINGS = {
    ['self.state.status = "cooking"'] = "conflict",
    ['self.state.status = self.state.status or "cooking"'] = "done",
    ["self.state.served = true"] = "done",
}
for _, letter in { 'world.call("hall:it", "ready")', 'world.write("hall:it", { set = { status = "ready" } })' } do
    for ending, expected in ENDINGS do
        test(`{letter} passes its cause to end a deadlock, and {ending} does not undo it in silence`, function()
            local order = `world.call("town:kitchen", "take"); pay("slow:books"); world.call("town:kitchen", "stock"); {ending}`
            open(`function m.ready(self) self.state.status = "ready" end\nfunction m.order(self) {order}; return "done" end`)
            sim.deploy("kitchen", string.format(KITCHEN, letter))
            sim.spawn("town:kitchen", { script = "kitchen", state = { flour = 9 } })
            local worked, result = pcall(sim.send, "hall:it", "order")
            expect(if worked then result else result.code, expected)
            expect({ state().status, sim.get("town:kitchen").state.dishes }, { "ready", 1 })
        end)
    end
end

test("a paid timer's write waits out a long holder, and does not time out", function()
    open([[function m.ride() world.sleep(4000, { hold = true }) end]])
    sim.deploy("tenant", [[return { arm = function() world.after(100, "_rent") end,
        _rent = function(self) world.write("fast:books", {}); world.write("hall:it", { add = { rent = 5 } }); self.state.paid_up = true end }]])
    sim.spawn("town:tenant", { script = "tenant" })
    sim.start("hall:it", "ride")
    sim.send("town:tenant", "arm")
    sim.advance(4500)
    expect(sim.get("town:tenant").state.paid_up, true)
end)

test("a handler that wakes, sees a waiting handler's write and calls back, comes after that handler", known_bug(11001, "is overwritten", function()
    open([[function m.ready(self) self.state.status = "ready" end
        function m.order(self) world.write("town:kitchen", { set = { order = self.id } }); pay("slow:books"); self.state.status = "cooking" end]])
    sim.deploy("kitchen", [[return { shift = function(self)
        while not self.state.order do world.sleep(10) end
        world.call(self.state.order, "ready")
    end }]])
    sim.spawn("town:kitchen", { script = "kitchen" })
    local shift = sim.start("town:kitchen", "shift")
    sim.advance(50)
    sim.send("hall:it", "order")
    sim.wait(shift)
    assert(state().status == "ready", "the update is overwritten")
end))

test("nor is an entry inside a field undone in silence, after a letter has passed its cause in a deadlock", known_bug(11001, "is overwritten", function()
    open([[function m.ready(self) self.state.orders.mine = "ready" end
        function m.order(self)
            world.call("town:kitchen", "take"); pay("slow:books"); world.call("town:kitchen", "stock")
            self.state.orders.mine = "cooking"
        end]], { orders = { other = "ready" } })
    sim.deploy("kitchen", string.format(KITCHEN, 'world.call("hall:it", "ready")'))
    sim.spawn("town:kitchen", { script = "kitchen", state = { flour = 9 } })
    pcall(sim.send, "hall:it", "order")
    assert(state().orders.mine == "ready", "the update is overwritten")
end))

test("a timer's call does not time out behind a holder that it does not clash with", known_bug(11508, "timed out", function()
    open([[function m.ride() world.sleep(4000, { hold = true }) end
        function m.price() return 5 end]])
    sim.deploy("asker", [[return {
        arm = function() world.after(10, "_ask") end,
        _ask = function(self)
            local ok, price = pcall(world.call, "hall:it", "price")
            self.state.got = if ok then price else price.code
        end,
    }]])
    sim.spawn("town:asker", { script = "asker" })
    local ride = sim.start("hall:it", "ride")
    sim.advance(100)
    sim.send("town:asker", "arm")
    sim.wait(ride)
    sim.advance(1000)
    local got = sim.get("town:asker").state.got
    assert(got == 5, if got == "timeout" then "the call timed out" else `it got {got}`)
end))
