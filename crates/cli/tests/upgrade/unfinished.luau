-- Each handler of `worker` is left waiting on an object of its own, until a client opens its region's gate.
local worker = {}
local book = world.store("book")
local LONG = { timeout_ms = 60000 }

local function beside(self, name)
    return `{string.split(self.id, ":")[1]}:{name}`
end

local function ask_gate(self, args)
    return world.call(beside(self, "gate"), "echo_once_open", args, LONG)
end

local function sleep_until_open(self)
    repeat
        world.sleep(300, { hold = false })
    until world.read(beside(self, "gate"), { fresh = true }).state.open
end

local function count(self, field)
    self.state[field] = (self.state[field] or 0) + 1
end

function worker._init(self)
    if self.state.starts_late then
        count(self, "inits")
        sleep_until_open(self)
    end
end

function worker.begin(self, event)
    world.send(self.id, event.args)
end

function worker.echo_once_open(self, event)
    sleep_until_open(self)
    return event.args
end

function worker.sleeps(self)
    count(self, "begun")
    sleep_until_open(self)
    count(self, "done")
end

function worker.locks(self)
    world.send(self.id, "_waits_for_lock")
    world.lock("till")
    count(self, "begun")
    sleep_until_open(self)
    self.state.order = "holder"
end

function worker._waits_for_lock(self)
    count(self, "waiters")
    world.lock("till")
    self.state.order ..= ", waiter"
    count(self, "done")
end

function worker.calls(self)
    count(self, "begun")
    self.state.answer = ask_gate(self, "pong")
    count(self, "done")
end

-- The sends stay in the outbox while their receiver starts.
function worker.sends(self)
    count(self, "begun")
    for n = 1, 3 do
        world.send(beside(self, "mailbox"), "hear", n)
    end
    sleep_until_open(self)
    count(self, "done")
end

function worker.hear(self, event)
    self.state.heard = `{self.state.heard or ""}{event.args}`
end

function worker.trades(self)
    world.trade({ with = beside(self, "gate"), give = { gem = 1 } })
    count(self, "begun")
    ask_gate(self)
    world.trade({ with = beside(self, "gate"), give = { gem = 2 } })
    count(self, "done")
end

function worker.reads(self)
    local version = world.write(beside(self, "gate"), { add = { visits = 1 } })
    local view = world.read(beside(self, "gate"), { fresh = true })
    count(self, "begun")
    ask_gate(self)
    self.state.saw_own_write = view.version >= version and view.state.visits == 1
    count(self, "done")
end

-- A client changes `scores` under it. Releases up to 7cc21189 then went on with a trace.
function worker.traced(self)
    local ada = self.state.scores.ada
    count(self, "begun")
    repeat
        world.sleep(100, { hold = false })
    until self.state.scores.bo
    count(self, "traced")
    ask_gate(self)
    self.state.scores.ada = ada + 1
    count(self, "done")
end

function worker.stores(self)
    for n = 1, 30 do
        book:set(`p{n}`, n)
    end
    book:set("card", { suit = "麻" })
    world.sleep(1)
    local best, size, card = book:top(1)[1], book:count(), book:get("card")
    count(self, "begun")
    ask_gate(self)
    book:set(best.key, best.value + 100)
    self.state.found = { size, card.suit, book:top(1)[1].value, book:count(), book:page({ limit = 1 })[1].key }
    count(self, "done")
end

function worker.writes_back(self)
    local total = self.state.total
    count(self, "begun")
    local more = ask_gate(self, 5)
    print(self.state.total)
    self.state.total = total + more
    count(self, "done")
end

-- A client changes `total` under it, so its write must be refused.
function worker.loses(self)
    local total = self.state.total
    count(self, "begun")
    local more = world.call(beside(self, "gate"), "echo_once_open", 5, { timeout_ms = 60000, hold = false })
    local _, problem = pcall(function()
        self.state.total = total + more
    end)
    self.state.refusal = problem and problem.code
    count(self, "done")
end

function worker.forks(self)
    count(self, "begun")
    self.state.answers = world.all({
        function()
            return ask_gate(self, "slow")
        end,
        function()
            return world.read(self.id).id == self.id
        end,
        function()
            sleep_until_open(self)
            return "slept"
        end,
    })
    count(self, "done")
end

function worker.plans(self)
    world.after(9000, "_note", "no id")
    world.after(9000, "_note", "text id", { id = "a" })
    world.after(9000, "_note", "number id", { id = 7 })
    world.after(9500, "_last")
    world.every(200, "_tick", 2, { id = "pair" })
    count(self, "begun")
end

function worker._note(self, event)
    count(self, event.args)
end

function worker._tick(self, event)
    self.state.step = event.args
end

function worker._last(self)
    world.cancel("_tick", "pair")
    world.after(400, "_end")
    self.state.step = "stopped"
end

function worker._end(self)
    count(self, "done")
end

function worker.pauses(self)
    world.after(0, "read_for_a_while", world.now())
    count(self, "begun")
end

-- The write stays behind the send, whose handler is paused with changes.
function worker.writes(self)
    count(self, "begun")
    world.send(beside(self, "desk"), "read_for_a_while", world.now())
    world.write(beside(self, "desk"), { add = { begun = 1 } }, LONG)
    count(self, "done")
end

-- Its first turn stays paused, so a later owner starts it again, long after.
function worker.read_for_a_while(self, event)
    count(self, "done")
    while math.abs(world.now() - event.args) < 4000 do
        for n = 1, 8 do
            world.read(`post{n}`, { fresh = true })
        end
    end
end

return worker
