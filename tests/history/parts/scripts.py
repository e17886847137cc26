"""The scripts of the first load and of the scenes."""

CELL = """local cell = {} -- edition %d
function cell.inc(self, event)
    local before, prev = self.version, self.state.last
    self.state.n += 1
    self.state.last = event.args
    return { n = self.state.n, prev = prev, before = before }
end
function cell.compare(self, event) -- runs again if the cell changes meanwhile
    local n, counts, as_of, ages = self.state.n, {}, {}, {}
    for at, id in event.args.ids do
        local ok, coins, _, age_ms = pcall(world.count, id, "coins", event.args.opts)
        if not ok then return { error = coins.code } end
        counts[at], as_of[at], ages[at] = coins, world.now() - age_ms, age_ms
    end
    pcall(world.read, event.args.via, { fresh = true })
    return { n = n, counts = counts, as_of = as_of, ages = ages }
end
return cell"""

AGENT = """local agent, EDITION = {}, %d
local function show(view)
    return { version = view.version, n = view.state.n, last = view.state.last, age_ms = view.age_ms, at = world.now() }
end
local function read(id, opts)
    local ok, view = pcall(world.read, id, opts)
    return if ok then show(view) else { error = view.code }
end
function agent.look(self, event)
    return read(event.args.id, event.args.opts)
end
function agent.push(self, event) -- changes a cell under a key until it hears the outcome, and reads it back
    local it, retries = event.args, 0
    local opts = { key = it.op, timeout_ms = 400 }
    while true do
        local ok, got = pcall(function()
            if it.call then return world.call(it.id, "inc", it.op, opts) end
            return { version = world.write(it.id, { add = { n = 1 }, set = { last = it.op } }, opts) }
        end)
        if ok then return { change = got, retries = retries, read = read(it.id, { max_age_ms = 5000 }) } end
        retries += 1
        world.sleep(50)
    end
end
function agent.post(self, event)
    self.state.sent[event.args] = (self.state.sent[event.args] or 0) + 1
    world.send(event.args, "mail", self.state.sent[event.args])
    return self.state.sent[event.args]
end
function agent.mail(self, event)
    if event.args ~= (self.state.got[event.from] or 0) + 1 then self.state.misordered += 1 end
    self.state.got[event.from] = event.args
    world.emit("mail", { from = event.from, number = event.args, at = world.now() })
end
function agent.slow(self, event)
    self.state.begun += 1
    local edition = EDITION
    world.sleep(120)
    self.state.ended += 1
    return edition == EDITION
end
function agent.follow(self, event)
    world.watch(event.args, "_saw")
end
function agent._saw(self, event)
    world.emit("saw", { id = event.view.id, view = show(event.view) })
end
function agent._watch_lost(self, event)
    world.emit("lost", { id = event.args.id, at = world.now() })
end
return agent"""

STALL = """local stall = {} -- edition %d
function stall.buy(self, event)
    local terms = { with = event.avatar, take = { coins = 1 }, give = { apple = 1 } }
    local ok, why = pcall(world.trade, terms, { timeout_ms = event.args })
    if not ok then return { error = why.code } end
    self.state.sold += 1
    local sold = self.state.sold
    local counted, apples = pcall(world.count, event.avatar, "apple", { max_age_ms = 5000 })
    return { sold = sold, apples = if counted then apples else nil }
end
return stall"""

OFFICE = """local office, seats = {}, world.store("seats") -- edition %d
local function peek(id, opts)
    local asked = world.now()
    local ok, view = pcall(world.read, id, opts)
    if not ok then return { error = view.code } end
    return { version = view.version, n = view.state.n, last = view.state.last, age_ms = view.age_ms, asked = asked, at = world.now() }
end
function office.book(self, event) -- check, trade, record, with no lock. Rivals make it run again.
    local it = event.args
    local serial = self.state.sold + 1
    local early = peek(it.id, { fresh = true })
    local warm = peek(it.id, { max_age_ms = 100 })
    if seats:get(it.seat) then return { taken = seats:get(it.seat), early = early, warm = warm } end
    if it.stub_first then world.send(it.desk, "stub", it.op) end
    local ok, why = pcall(world.trade, { with = event.avatar, take = { coins = 1 }, give = { apple = 1 } })
    if not ok then error({ code = "denied", message = "no trade: " .. why.code }) end
    if not it.stub_first then world.send(it.desk, "stub", it.op) end
    self.state.sold = serial
    seats:set(it.seat, it.op)
    world.emit("booked", it.op)
    if it.fumble then error({ code = "denied", message = "fumbled" }) end
    local late = peek(it.id, { fresh = true })
    local counted, apples = pcall(world.count, event.avatar, "apple", { fresh = true })
    return { sold = serial, early = early, warm = warm, late = late, apples = if counted then apples else nil }
end
return office"""

RULES = "return { edition = %d }"

LEDGER = """local rules, EDITION = require("./rules"), %d
local ledger = { state_version = EDITION + 1 }
local rows, bulk, stubs = world.store("rows"), world.store("bulk"), world.store("stubs")
local fired, upgrades = world.store("fired"), world.store("upgrades")
function ledger._init(self)
    self.state.inits += 1
    for id = 1, 2 do world.every(250, "_tick", id, { id = id }) end
end
function ledger._tick(self, event) self.state.ticks[event.args] += 1 end
function ledger._upgrade(self, event)
    self.state.upgrading += 1
    world.sleep(30)
    local to = tostring(event.args.to)
    upgrades:set(to, if upgrades:get(to) or event.args.from ~= self.state.shape then -1 else event.args.from)
    self.state.shape = event.args.to
    self.state.upgrading -= 1
end
function ledger.fill(self, event)
    for number = event.args + 1, event.args + 500 do bulk:set("b" .. number, number) end
end
function ledger.put(self, event)
    local it, serial = event.args, rows:count() + 1
    local met = { shape = self.state.shape, upgrading = self.state.upgrading, edition = EDITION, module = rules.edition }
    if it.via then pcall(world.read, it.via, { fresh = true }) end
    rows:set(it.op, serial)
    self.state.rows += 1
    if it.fumble then error({ code = "denied", message = "fumbled" }) end
    return { serial = serial, met = met }
end
function ledger.stub(self, event) stubs:set(event.args, (stubs:get(event.args) or 0) + 1) end
local function arm(it, tag)
    world.after(it.ms, "_ring", { op = it.op, via = it.via, tag = tag, due = world.now() + it.ms * 0.99 - 2 }, { id = it.op })
end
function ledger.arm(self, event) arm(event.args, "first") end
function ledger.rearm(self, event)
    local it = event.args
    if fired:get(it.op) then return "first" end
    if it.cancel then world.cancel("_ring", it.op) return "" end
    arm(it, "second")
    return "second"
end
function ledger._ring(self, event)
    local it = event.args
    local mark = if world.now() < it.due then `{it.tag}, {it.due - world.now()} ms early` else it.tag
    if it.via then pcall(world.read, it.via, { fresh = true }) end
    fired:set(it.op, (fired:get(it.op) or "") .. mark)
end
return ledger"""

# Only the client library's unkeyed requests get early answers. `bench` is the library client here: this workload judges
# nothing, and prints each request and answer with the machine's monotonic clock.
LIBRARY = {
    "workload": """local KINDS, SCRIPTS, N, sent = { "write", "call", "bare", "count" }, { "relay", "target", "target" }, %d, 0
local function id(row, k) return `lib{row}-{k}:{({ "relay", "target", "sheet" })[row]}` end
local function object(i) local row = (i - 1) // N + 1 return { id = id(row, (i - 1) %% N + 1), script = SCRIPTS[row], state = { n = 0 } } end
local function request(ctx)
    sent += 1
    local kind, op = KINDS[ctx.random(4)], string.format("l%%x", sent)
    local relay, target = id(1, ctx.random(N)), id(if kind == "write" then 3 else 2, ctx.random(N))
    print("ASK", op, os.clock(), kind, relay, target)
    return { to = relay, event = kind, args = { op = op, to = target }, op = op }
end
local function check(request, reply)
    print("GOT", request.op, os.clock(), if reply.error then reply.error.code else "-", reply.result or 0)
    return true
end
return { objects = 3 * N, warm_up_s = 0, object = object, streams = { { name = "all", share = 1, request = request, check = check } } }""",
    "relay": """local relay, marks = {}, world.store("marks")
local function mark(self, op)
    self.state.n += 1
    marks:set(op, if marks:get(op) then -1 else self.state.n)
end
function relay.write(self, event) mark(self, event.args.op) return world.write(event.args.to, { add = { [event.args.op] = 1 } }) end
function relay.call(self, event) mark(self, event.args.op) return world.call(event.args.to, "mark", event.args.op) end
function relay.bare(self, event) return world.call(event.args.to, "mark", event.args.op) end
function relay.count(self, event) return world.read(event.args.to, { fresh = true }).state.n end
return relay""",
    "target": """local target, marks = {}, world.store("marks")
function target.mark(self, event)
    self.state.n += 1
    marks:set(event.args, if marks:get(event.args) then -1 else self.state.n)
    return self.state.n
end
return target""",
}
RELAYS = 36

PROP = """local prop = {}
function prop.blink(self) return true end
function prop.ring(self, event) return world.call(event.args, "blink") end
function prop.wave(self, event) world.send(event.args, "blink") end
function prop.open(self, event) return world.read(event.args, { fresh = true }).version end
function prop.crowd(self, event)
    world.all(table.create(100, function() return (pcall(world.call, event.args.door, "open", event.args.avatar)) end))
end
function prop.flood(self, event)
    for _ = 1, 16 do world.send(event.args, "blink", string.rep("x", 60000)) end
end
function prop.plant(self, event) return world.call(world.spawn({ name = event.args, script = event.args }), "blink") end
function prop.sell(self, event) world.trade({ with = event.avatar, take = { coins = 1 } }) end
function prop.admit(self, event)
    world.trade({ with = event.args, give = { ticket = 1 } })
    return (world.count(event.args, "ticket"))
end
function prop.purse(self, event) return (world.count(event.args, "coins", { fresh = true })) end
function prop.bump(self)
    self.state.n = (self.state.n or 0) + 1
    return self.state.n - (world.read(self.id, { fresh = true }).state.n or 0)
end
function prop.perform(self) world.every(33, "_tick") end
function prop._tick(self) self.state.at = world.now() end
function prop.follow(self, event) world.watch(event.args.id, event.args.handler) end
function prop._saw(self)
    self.state.gap = math.max(self.state.gap or 0, world.now() - (self.state.seen or world.now()))
    self.state.seen = world.now()
end
function prop.gap(self) local gap = self.state.gap self.state.gap = 0 return gap end
function prop.audit(self, event) -- one side of a transfer, then the other, and then a while of other reads
    local mine = world.count(self.id, "coins", { fresh = true })
    local theirs = world.count(event.args.other, "coins", { fresh = true })
    for _, id in event.args.rest do world.read(id, { fresh = true }) end
    return mine + theirs
end
function prop.obey(self, event)
    local told = self.state.told
    local n = world.read(event.args.other, { fresh = true }).state.n
    for _, id in event.args.rest do world.read(id, { fresh = true }) end
    return told - n
end
function prop.charge(self, event) -- the same fresh read before and after a trade, in a turn that runs again
    local told = self.state.told
    world.read(event.args.other, { fresh = true })
    world.trade({ with = event.avatar, take = { coins = 1 } })
    return told - world.read(event.args.other, { fresh = true }).state.n
end
function prop._fade(self, event)
    print(event.view.version, world.now())
    if self.state.x == event.view.state.x then return end
    world.sleep(event.view.state.ms, { hold = false })
    self.state.x = event.view.state.x
end
return prop"""
