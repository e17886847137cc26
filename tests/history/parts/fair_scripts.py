"""The scripts of the third load. A handler marks its request in the turn of its effect, with what it returns."""

HEAD = """
local script = {}
local marks = world.store("marks")

local function log(self, entry)
    self.state.logged += 1
    world.store("log"):set(string.format("%08d", self.state.logged), entry)
end

function script.tally(self, event)
    marks:set(event.args.op, (marks:get(event.args.op) or 0) + 1)
    self.state.n += 1
    return 1
end
"""

SMITH = """
function script.sell(self, event)
    local sword = world.mint("sword", { properties = { op = event.args.op } })
    world.trade({
        { with = event.avatar, take = { coins = event.args.price }, give = { [sword] = 1 } },
        { with = event.args.partner, give = { coins = event.args.share } },
    })
    marks:set(event.args.op, sword)
    return sword
end

function script.brew(self, event)
    local args, receipts = event.args, {}
    local potion = world.mint("potion", { count = args.count })
    local legs = { { with = event.avatar, take = { coins = args.price }, give = { [potion] = args.count } } }
    for at, partner in args.partners do
        receipts[at] = world.mint("receipt", { properties = { op = args.op } })
        table.insert(legs, { with = partner, give = { coins = args.share, [receipts[at]] = 1 } })
    end
    world.emit("brewed", args.op, { keep = true })
    world.trade(legs)
    assert(not args.fails, "spilt")
    marks:set(args.op, receipts)
    return receipts
end

function script.melt(self, event)
    world.trade({ with = event.avatar, take = { [event.args.sword] = 1 }, give = { coins = 5 } })
    world.burn(event.args.sword)
    assert(not event.args.fails, "too cold")
    marks:set(event.args.op, 1)
    return 1
end
"""

WINDOW = """
-- It never asks whether the offers stand, so only the runtime protects their makers.
function script.swap(self, event)
    world.trade(event.args.legs)
    marks:set(event.args.op, 1)
    return 1
end
"""

GATE = """
function script._init(self)
    world.sense("_notice", vector.create(0, 0, 0), 5)
end

function script._notice(self, event)
    log(self, { entered = event.args.entered, left = event.args.left })
end

function script.look(self)
    local found, age_ms = world.near(vector.create(1000000, 0, 0), 100000)
    local numbers = {}
    for at, it in found do
        numbers[at] = it.position.y
    end
    return { numbers = numbers, age_ms = age_ms }
end
"""

CRIER = """
function script.cry(self, event)
    self.state.n += 1
    world.emit("news", self.state.n)
    world.emit("cried", self.state.n, { keep = true })
    assert(not event.args.fails, "hoarse")
    marks:set(event.args.op, self.state.n)
    return self.state.n
end

function script.whisper(self, event)
    world.emit("news", 0, { to = event.args.to })
end
"""

LISTENER = """
function script._init(self)
    world.listen(self.state.crier, "news", "_hear")
end

function script._hear(self, event)
    if self.state.reads and event.args.data % 4 == 0 then
        world.read(event.args.id, { fresh = true })
    end
    log(self, { heard = event.args.data })
end

-- One that reads the crier after a gap must hear all that follows its view.
function script._missed(self, event)
    log(self, { missed_to = if self.state.reads then world.read(event.args.id, { fresh = true }).state.n else 1e9 })
end
"""

ASKER = """
function script.ask(self, event)
    world.send(event.args.target, "answer", event.args, { reply = "_back", context = event.args.op })
    assert(not event.args.fails, "shy")
    marks:set(event.args.op, 1)
    return 1
end

function script.answer(self, event)
    if event.args.sleeps then
        world.sleep(200)
    end
    local answers = world.store("answers")
    answers:set(event.args.op, (answers:get(event.args.op) or 0) + 1)
    if event.args.refuses then
        error({ code = "denied", message = "no comment" })
    end
    return event.args.op
end

function script._back(self, event)
    log(self, { op = event.args.context, got = if event.args.error then event.args.error.code else event.args.result })
end
"""

SCRIPTS = {
    name: f"{HEAD}{body}\nreturn script\n"
    for name, body in {
        "smith": SMITH,
        "window": WINDOW,
        "gate": GATE,
        "crier": CRIER,
        "listener": LISTENER,
        "asker": ASKER,
        "till": "",
    }.items()
}
