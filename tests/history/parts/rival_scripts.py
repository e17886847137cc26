"""The scripts of the second load. `%d` is the edition, which rises with each deploy.

Every change leaves a mark under its request's name, and every trade a move. So the last state says what applied, and how often,
even where the answer was lost. What a handler can see to be wrong by itself goes into the store `oddities`.
"""

COMMON = """local common = {}
local marks, moves, oddities = world.store("marks"), world.store("moves"), world.store("oddities")
function common.odd(kind, op, what) oddities:set(kind .. " " .. op, what) end
function common.has(op) return marks:get(op) ~= nil end
function common.mark(op, value)
    if marks:get(op) ~= nil then common.odd("twice", op, "was marked twice") end
    marks:set(op, value)
    return value
end
function common.moved(op, with, coins, apple) -- what self has gained
    if moves:get(op) ~= nil then common.odd("twice", op, "traded twice") end
    moves:set(op, { with = with, coins = coins, apple = apple })
end
function common.fits(self, op, version)
    if self.state.shape ~= version then common.odd("shape", op, `code {version} met state {self.state.shape}`) end
end
function common.upgrade(self, event) -- has an effect, and may time out
    self.state.upgrades_begun += 1
    world.call(self.state.clerk, "note", `{self.id} to {self.state.upgrades_begun}`, { timeout_ms = 300 })
    if event.args.from ~= self.state.shape then common.odd("shape", "upgrade", `from {event.args.from}, at {self.state.shape}`) end
    self.state.upgrades_ended += 1
    self.state.shape = event.args.to
end
function common.consult(it) -- what lies between a check and its record
    local function call() return world.call(it.clerk, "note", it.op .. ":note") end
    local function read() return world.read(it.clerk, { fresh = true }).version end
    if it.how == "call" then call()
    elseif it.how == "read" then read()
    elseif it.how == "write" then world.write(it.clerk, { add = { writes = 1 } })
    elseif it.how == "all" then world.all({ read, call })
    elseif it.how == "both" then read() call() read()
    end
end
return common"""

HEAD = """local common, VERSION = require("./common"), 1 + %d
"""

CLERK = (
    HEAD
    + """local clerk = {}
function clerk.note(self, event) common.mark(event.args, true) return VERSION end
function clerk.serve(self, event)
    local it = event.args
    if it.early then common.mark(it.op .. ":served", true) end
    if it.nap > 0 then world.sleep(it.nap, { hold = false }) end
    local ok, seen = pcall(world.call, event.from, "confirm", it.op, { timeout_ms = 20000 })
    if not it.early then common.mark(it.op .. ":served", true) end
    return if ok then seen else seen.code
end
function clerk.spin(self, event)
    local sum = 0
    for at = 1, 150000 do sum += at end
    return common.mark(event.args.op, { sum = sum })
end
return clerk"""
)

SHOP = (
    HEAD
    + """local shop = { state_version = VERSION }
function shop._upgrade(self, event) common.upgrade(self, event) end
function shop.buy(self, event)
    local it, left, serial = event.args, self.state.left, self.state.serial
    common.fits(self, it.op, VERSION)
    if left == 0 then return { idle = true, chain = "stock", serial = serial, before = left } end
    common.consult(it)
    world.trade({ with = event.avatar, take = { coins = 1 }, give = { apple = 1 } })
    common.moved(it.op, event.avatar, 1, -1)
    if it.how == "after" then pcall(world.call, it.clerk, "note", it.op .. ":note") end
    common.fits(self, it.op, VERSION)
    self.state.left, self.state.serial = left - 1, serial + 1
    if it.fumble then error({ code = "denied", message = "fumbled" }) end
    return common.mark(it.op, { chain = "stock", serial = serial + 1, before = left, after = left - 1 })
end
function shop.restock(self, event)
    local left = self.state.left
    self.state.left += 2
    self.state.serial += 1
    return common.mark(event.args.op, { chain = "stock", serial = self.state.serial, before = left, after = left + 2 })
end
return shop"""
)

BANK = (
    HEAD
    + """local bank, accounts = { state_version = VERSION }, world.store("accounts")
function bank._upgrade(self, event) common.upgrade(self, event) end
function bank.move(self, event)
    local it = event.args
    local account = accounts:get(event.avatar)
    local before, serial = if account then account.balance else 0, if account then account.serial else 0
    if before + it.amount < 0 then return { idle = true, chain = event.avatar, serial = serial, before = before } end
    common.consult(it)
    local coins = { coins = math.abs(it.amount) }
    world.trade(if it.amount > 0 then { with = event.avatar, take = coins } else { with = event.avatar, give = coins })
    common.moved(it.op, event.avatar, it.amount, 0)
    if it.how == "after" then pcall(world.call, it.clerk, "note", it.op .. ":note") end
    common.fits(self, it.op, VERSION)
    if account and it.live then
        account.balance, account.serial = before + it.amount, serial + 1
    else
        accounts:set(event.avatar, { balance = before + it.amount, serial = serial + 1 })
    end
    if it.fumble then error({ code = "denied", message = "fumbled" }) end
    return common.mark(it.op, { chain = event.avatar, serial = serial + 1, before = before, after = before + it.amount })
end
return bank"""
)

HUB = (
    HEAD
    + """local hub = { state_version = VERSION }
function hub._upgrade(self, event) common.upgrade(self, event) end
function hub.order(self, event)
    local it, serial, tries = event.args, self.state.serial, 0
    local ok, seen
    repeat
        tries += 1
        ok, seen = pcall(world.call, it.clerk, "serve", it, { key = it.op, timeout_ms = math.min(it.ms * tries, 500) })
    until ok or seen.code ~= "timeout" or tries == 150
    common.fits(self, it.op, VERSION)
    self.state.serial = serial + 1
    return common.mark(it.op, { chain = "orders", serial = serial + 1, before = serial, after = serial + 1, tries = tries,
        seen = if ok then seen else "call " .. seen.code, confirmed = common.has(it.op .. ":back") })
end
function hub.confirm(self, event)
    common.fits(self, event.args, VERSION)
    self.state.confirms += 1
    return common.mark(event.args .. ":back", self.state.serial)
end
return hub"""
)

BROKER = (
    HEAD
    + """local broker = {}
local function trade(op, with, terms, coins, apple)
    terms.with = with
    local ok, why = pcall(world.trade, terms, { timeout_ms = 400 })
    if ok then common.moved(op, with, coins, apple) end
    return if ok then "ok" else why.code
end
function broker.deal(self, event)
    local it, told = event.args, {}
    local function sell(leg) return trade(it.op .. leg, event.avatar, { take = { coins = it.price }, give = { apple = 1 } }, it.price, -1) end
    if it.draw then math.random() end
    local before = self.state.deals -- so that rivals make it run again
    told.first = sell(":first")
    if it.again then told.again = sell(":again") end
    told.second = trade(it.op .. ":second", it.supplier, { give = if it.fumble then { pearl = 1 } else { coins = 1 } }, -1, 0)
    if it.fumble then error({ code = "denied", message = `fumbled {told.first} {told.again or told.first} {told.second}` }) end
    self.state.deals = before + 1
    told.chain, told.serial, told.before, told.after = "deals", before + 1, before, before + 1
    return common.mark(it.op, told)
end
return broker"""
)

VAULT = (
    HEAD
    + """local vault = {}
function vault.enter(self, event)
    local it = event.args
    world.lock("door")
    if self.state.inside ~= "" then common.odd("lock", it.op, `met {self.state.inside} inside`) end
    self.state.inside = it.op
    common.mark(it.op .. ":begun", VERSION)
    local before, began = self.state.entries, world.now()
    world.sleep(it.ms, { hold = false })
    if world.now() - began < it.ms * 0.99 - 2 then common.odd("lock", it.op, `slept {world.now() - began} ms of {it.ms}`) end
    if it.call then pcall(world.call, it.clerk, "note", it.op .. ":note") end
    self.state.entries, self.state.inside = before + 1, ""
    return common.mark(it.op, { chain = "entries", serial = before + 1, before = before, after = before + 1, version = VERSION })
end
function vault.nap(self, event)
    local it, before = event.args, self.state.naps
    if it.effect then common.mark(it.op .. ":dozed", true) end
    if it.lock then world.lock("bed", { hold = false }) end
    if it.holds then world.sleep(it.ms, { hold = true }) else world.sleep(it.ms, { hold = false }) end
    self.state.naps = before + 1
    return common.mark(it.op, { chain = "naps", serial = before + 1, before = before, after = before + 1 })
end
return vault"""
)

OFFICE = (
    HEAD
    + """local office = {}
function office.post(self, event)
    local it = event.args
    self.state.sent += 1
    it.till = world.now() + it.fails_ms
    world.send(it.box, "mail", it)
    return common.mark(it.op, { number = self.state.sent, box = it.box, bad = it.bad })
end
function office.alarm(self, event)
    local it = event.args
    it.due, it.till = world.now() + it.ms * 0.99 - 2, world.now() + it.ms + it.fails_ms
    world.after(it.ms, "_ring", it)
    return common.mark(it.op, { box = self.id, bad = it.bad })
end
local function deliver(self, it)
    if it.via then world.read(it.via, { fresh = true, timeout_ms = 300 }) end
    if world.now() < it.till then error({ code = it.code, message = "not yet" }) end
    if it.bad and not self.state.mended then error({ code = "denied", message = it.op }) end
    self.state.got += 1
    common.mark(it.op .. ":got", self.state.got)
end
function office.mail(self, event) deliver(self, event.args) end
function office._ring(self, event)
    if world.now() < event.args.due then common.odd("timer", event.args.op, "fired early") end
    deliver(self, event.args)
end
return office"""
)

WATCHER = (
    HEAD
    + """local watcher = {}
function watcher._init(self) world.watch(self.state.beacon, "_saw") end
function watcher._saw(self, event)
    local view, at = event.view, world.now()
    if view.state.till > at then error({ code = "stale", message = "not yet" }) end
    if self.state.inside then common.odd("watch", tostring(view.version), "began beside another run") end
    if view.version < self.state.version then common.odd("watch", tostring(view.version), `came after {self.state.version}`) end
    if view.version == self.state.version then common.odd("repeat", tostring(view.version), "was handled again") end
    self.state.version, self.state.n = view.version, view.state.n
    world.emit("saw", { id = view.id, version = view.version, state = view.state, age_ms = view.age_ms, at = at, count = self.state.count + 1 })
    self.state.count += 1
    if view.state.n %% 4 == 0 then
        self.state.inside = true
        if view.state.n %% 8 == 0 then world.sleep(60) else pcall(world.call, self.id, "idle") end
        self.state.inside = false
    end
end
function watcher.idle(self) end
function watcher.meddle(self, event) -- only bob's gets this
    local it = event.args
    local ok, why = pcall(function()
        if it.how == "write" then world.write(it.id, { set = { meddled = it.op } })
        elseif it.how == "call" then world.call(it.id, "_ring", it)
        else world.trade({ with = it.id, take = { coins = 1 } }) end
    end)
    if not ok then error(why) end
end
return watcher"""
)

USHER = (
    HEAD
    + """local usher = {}
function usher.poke(self, event)
    common.mark(event.args.op, true)
    return world.write(self.state.target, { add = { n = 1 } })
end
function usher.bare(self, event) return world.write(self.state.target, { add = { n = 1 } }, { timeout_ms = event.args.ms }) end
function usher.ring(self, event) return world.call(self.state.target, "bump", event.args.op) end
function usher.bump(self, event)
    self.state.n += 1
    common.mark(event.args, true)
    return self.version + 0.5 -- just after the version that it found
end
function usher.look(self, event)
    if event.args.all then return world.read_all({ self.state.target }, { max_age_ms = 5000 })[1].version end
    if event.args.count then return (select(2, world.count(self.state.target, "coins", { max_age_ms = 5000 }))) end
    return world.read(self.state.target, { max_age_ms = 5000 }).version
end
function usher.glance(self, event)
    local ok, view = pcall(world.read, event.args.id, { max_age_ms = event.args.bound })
    if not ok then return { code = view.code } end
    return { version = view.version, state = view.state, age_ms = view.age_ms, at = world.now() }
end
function usher.follow(self, event)
    self.state.follows = event.args.op
    world.watch(self.state.target, "_saw", { max_age_ms = 5000 })
end
function usher._saw(self, event)
    if not common.has(self.state.follows .. ":saw") then
        common.mark(self.state.follows .. ":saw", { version = event.view.version, at = world.now() })
    end
    world.unwatch(event.view.id)
end
return usher"""
)

STALL = (
    HEAD
    + """local stall = {}
function stall.purchase(self, event)
    if self.state.shut then return { idle = true } end
    world.trade({ with = event.avatar, take = { coins = self.state.price }, give = { apple = 1 } })
    if event.args.fumble then error({ code = "denied", message = "fumbled" }) end
    local sold, own = self.state.sold + 1, (self.state[event.avatar] or 0) + 1
    self.state.sold, self.state[event.avatar] = sold, own
    common.moved(event.args.op, event.avatar, self.state.price, -1)
    return common.mark(event.args.op, { chain = "sales", serial = sold, before = sold - 1, after = sold, own = own })
end
function stall.audit(self, event)
    local sold = self.state[event.args] or 0
    return { sold = sold, apples = (world.count(event.args, "apple", { max_age_ms = 5000 })) }
end
function stall.refund(self, event)
    world.trade({ with = event.avatar, take = { apple = 1 }, give = { coins = 1 } })
    common.moved(event.args.op, event.avatar, -1, 1)
    return common.mark(event.args.op, { refunded = true })
end
return stall"""
)

QUEUE = (
    HEAD
    + """local queue = { state_version = VERSION }
function queue._init(self) self.state.shape, self.state.place, self.state.inits = VERSION, 0, (self.state.inits or 0) + 1 end
function queue._upgrade(self, event) self.state.shape = event.args.to end
local function step(self)
    self.state.place += 1
    return { w = self.state.w, place = self.state.place, fits = self.state.shape == VERSION and self.state.inits == 1 }
end
function queue.step(self) return step(self) end
function queue.see(self) return { w = self.state.w } end
function queue.pause(self, event)
    world.read(event.args.via, { fresh = true })
    return step(self)
end
function queue.sell(self, event)
    world.trade({ with = event.avatar, take = { gems = 1 } })
    return step(self)
end
return queue"""
)

GARDEN = (
    HEAD
    + """local garden = {}
function garden.plant(self, event)
    local op = event.args.op
    local flower = world.spawn({ name = op, script = "garden", state = { garden = self.id, op = op, inits = 0 } })
    common.mark(op, { flower = flower })
    if pcall(world.call, flower, "hello") then pcall(world.trade, { with = flower, give = { petal = 1 } }) end
    return { flower = flower }
end
function garden._init(self)
    if not self.state.garden then return end
    self.state.inits += 1
    world.after(400, "_wilt")
end
function garden.hello() end
local function go(self, to, event)
    local petals = world.count(self.id, "petal")
    if event.args and event.args.via then world.read(event.args.via, { fresh = true }) end
    if petals > 0 then world.trade({ with = to, give = { petal = petals } }) end
    world.send(self.state.garden, "gone", { op = self.state.op, to = to, petals = petals, inits = self.state.inits, by = event.args and event.args.by })
    world.destroy()
end
function garden.pick(self, event) go(self, event.avatar, event) return event.args.by end
function garden.visit(self, event) -- by another garden
    local it = event.args
    world.read(it.flower)
    world.call(it.flower, "mow", it)
    local ok, view = pcall(world.read, it.flower, { max_age_ms = 5000 })
    return if ok then "still there" else view.code
end
function garden.mow(self, event) go(self, self.state.garden, event) end
function garden._wilt(self, event) go(self, self.state.garden, event) end
function garden.gone(self, event) common.mark(event.args.op .. ":gone", event.args) end
return garden"""
)

# Its checks have their records elsewhere: in a call back, or in its items, which a call with an offer changes.
GUILD = (
    HEAD
    + """local guild = {}
function guild.claim(self, event)
    if not self.state.prize then return false end
    world.call(event.args.smith, "pay", event.args.op, { timeout_ms = 20000 })
    return true
end
function guild.pay(self, event) world.call(event.from, "paid", event.args, { timeout_ms = 20000 }) end
function guild.paid(self, event)
    if not self.state.prize then common.odd("prize", event.args, "won a prize that was gone") end
    self.state.prize = false
end
function guild.arm(self, event)
    local it = event.args
    if world.count(self.id, "apple") > 0 then return false end
    world.call(it.smith, "forge", it.op, { offer = { give = { coins = 1 }, want = { apple = 1 } }, timeout_ms = 20000 })
    self.state.armed += 1
    if world.count(self.id, "apple") > 1 then common.odd("armed", it.op, "bought what it had already") end
    return true
end
function guild.forge(self, event)
    world.trade({ with = event.from, take = { coins = 1 }, give = { apple = 1 } })
    common.moved(event.args, event.from, 1, -1)
end
function guild.renew(self, event)
    local it, apples = event.args, world.count(self.id, "apple")
    self.state.prize = true
    if apples == 0 then return end
    world.trade({ with = it.smith, give = { apple = apples } })
    common.moved(it.op, it.smith, 0, -apples)
end
return guild"""
)

# It fails after each kind of step. Whatever stands of it leaves a mark, here or at the clerk.
TELLER = (
    HEAD
    + """local teller = {}
function teller.botch(self, event)
    local it = event.args
    local step = it.step
    local function pay()
        world.trade({ with = it.clerk, give = { coins = 1 } })
        common.moved(it.op, it.clerk, -1, 0)
    end
    if it.changes then common.mark(it.op .. ":begun", true) end
    if step == "read" then world.read(it.clerk, { fresh = true })
    elseif step == "trade" then pay()
    elseif step == "trade and read" then pay() world.read(it.clerk, { fresh = true })
    elseif step == "two trades" then pay() world.trade({ with = it.clerk, give = { gold = 1 } })
    elseif step == "write" then world.write(it.clerk, { add = { writes = 1 } })
    elseif step == "call" then world.call(it.clerk, "note", it.op .. ":note")
    elseif step == "sleep" then world.sleep(5, { hold = false })
    end
    common.mark(it.op .. ":undone", true)
    error({ code = it.code, message = "botched" })
end
function teller.delegate(self, event)
    local _, why = pcall(world.call, event.args.to, "botch", event.args, { timeout_ms = 5000 })
    return why
end
return teller"""
)

# Parcels and strikes may be slow, which tempts later ones to pass. They catch their reads' errors, so no try fails.
COURIER = (
    HEAD
    + """local courier = {}
local function send(self, it)
    for _, is_slow in it.parcels do
        self.state.sent += 1
        world.send(it.to, "parcel", { number = self.state.sent, via = is_slow and it.via })
    end
    return self.state.sent
end
function courier.send_and_call(self, event)
    local it = event.args
    return world.call(it.to, "tally", { op = it.op, due = send(self, it) })
end
function courier.send_and_hold(self, event)
    local it = event.args
    world.call(it.to, "tally", { op = it.op, due = send(self, it) })
    for _ = 1, 2 do self.state.held += 1 end
end
function courier.send_and_write(self, event)
    local it = event.args
    return world.write(it.to, { set = { written = send(self, it) } })
end
function courier.parcel(self, event)
    local it = event.args
    if it.via then pcall(world.read, it.via, { fresh = true, timeout_ms = 300 }) end
    if self.state.written >= it.number then common.odd("lane", tostring(it.number), `met a write from after send {self.state.written}`) end
    if self.state.got + 1 ~= it.number then common.odd("lane", tostring(it.number), `came after send {self.state.got}`) end
    self.state.got = it.number
end
function courier.tally(self, event) common.mark(event.args.op .. ":tally", { due = event.args.due, got = self.state.got }) end
function courier.wind(self, event)
    local it = event.args
    for at, timer in it.timers do
        self.state.wound += 1
        world.after(timer.ms, "_strike", { op = `{it.op}:{at}`, number = self.state.wound, ms = timer.ms, via = timer.is_slow and it.via })
    end
    return common.mark(it.op, { wound = self.state.wound })
end
function courier._strike(self, event)
    local it = event.args
    if it.via then pcall(world.read, it.via, { fresh = true, timeout_ms = 300 }) end
    self.state.struck += 1
    common.mark(it.op, { number = it.number, ms = it.ms, place = self.state.struck })
end
return courier"""
)

# name: (creator, source). Those that set `state_version` make their objects upgrade at each deploy.
SCRIPTS = {
    name: ("alice", source)
    for name, source in {
        "clerk": CLERK,
        "shop": SHOP,
        "bank": BANK,
        "hub": HUB,
        "broker": BROKER,
        "vault": VAULT,
        "office": OFFICE,
        "watcher": WATCHER,
        "usher": USHER,
        "stall": STALL,
        "queue": QUEUE,
        "garden": GARDEN,
        "guild": GUILD,
        "teller": TELLER,
        "courier": COURIER,
    }.items()
} | {"spy": ("bob", WATCHER)}
TWINS = [
    "clerk",
    "broker",
    "vault",
    "office",
    "watcher",
    "usher",
    "stall",
]  # also deployed as NAME-twin, for `set-script`

# A load that asks for far more than a cluster can do. It judges nothing.
SURGE = {
    "workload": """local function id(k) return `surge{k}:dial` end
local function request(ctx) return { to = id(ctx.random(ctx.n)), event = "turn", args = id(ctx.random(ctx.n)) } end
return { objects = 500, warm_up_s = 0, object = function(k) return { id = id(k), script = "dial", state = { n = 0 } } end,
    streams = { { name = "all", share = 1, request = request, check = function() return true end } } }""",
    "dial": """local dial = {}
function dial.turn(self, event) self.state.n += 1 return world.read(event.args, { fresh = true }).version end
return dial""",
}
