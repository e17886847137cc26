-- Handlers of `crowd` that a release left side by side on one object, or asking about each other.
local crowd = {}
local book = world.store("book")
local LONG = { timeout_ms = 60000 }
local OPEN = { timeout_ms = 60000, hold = false }

local function beside(self, name)
    return `{string.split(self.id, ":")[1]}:{name}`
end

local function ask_gate(self)
    return world.call(beside(self, "gate"), "echo_once_open", nil, LONG)
end

local function count(self, field)
    self.state[field] = (self.state[field] or 0) + 1
end

function crowd.begin(self, event)
    world.send(self.id, event.args)
end

local function three_times(self, handler)
    for n = 1, 3 do
        world.after(10 * n, handler, { gate = beside(self, "gate"), seat = `seat{n}` })
    end
    count(self, "begun")
    world.every(100, "_end_after_three")
end

function crowd._end_after_three(self)
    if (self.state.served or 0) + book:count() >= 3 then
        world.cancel("_end_after_three")
        count(self, "done")
    end
end

function crowd.shares_a_count(self)
    three_times(self, "_calls_and_counts")
end

function crowd._calls_and_counts(self, event)
    local price = self.state.price
    world.call(event.args.gate, "echo_once_open", nil, { timeout_ms = 60000 })
    self.state.takings += price
    self.state.served += 1
end

function crowd.shares_a_store(self)
    three_times(self, "_calls_and_records")
end

function crowd._calls_and_records(self, event)
    if book:get(event.args.seat) == nil then
        world.call(event.args.gate, "echo_once_open", nil, { timeout_ms = 60000 })
        book:set(event.args.seat, true)
    end
end

-- The lock's holder waits for the gate, and a callee for the lock. In 7cc21189 that was a call back, which may no longer wait.
function crowd.locks_out_a_call_back(self)
    world.after(50, "_visits")
    world.lock("books")
    self.state.order = "holder"
    count(self, "begun")
    repeat
        world.sleep(300)
    until world.read(beside(self, "gate"), { fresh = true }).state.open
end

function crowd._visits(self)
    count(self, "visits")
    pcall(world.call, beside(self, "clerk"), "relay", nil, OPEN)
    count(self, "done")
end

function crowd.relay(_, event)
    world.call(event.from, "sign", nil, OPEN)
end

function crowd.sign(self)
    count(self, "asked")
    world.lock("books")
    count(self, "signed")
end

function crowd._change_ada(self)
    self.state.scores.ada = 9
end

-- One line's write passed for bo, and was refused for ada, whose table it had kept from before the sleep.
function crowd.caught_second_write(self)
    local kept = self.state.scores
    local old = table.clone(kept)
    world.trade({ with = beside(self, "clerk"), give = { gem = 1 } })
    world.after(10, "_change_ada")
    world.sleep(500, { hold = false })
    for _, name in { "bo", "ada" } do
        local is_written, problem = pcall(function()
            local scores = if name == "ada" then kept else self.state.scores
            scores[name] = old[name] + 1
        end)
        self.state[name] = is_written or problem.code
    end
    count(self, "begun")
    ask_gate(self)
    count(self, "done")
end

-- Questions and tracers are answered at once, so only a steady stream leaves some in the log.
function crowd.asks(self)
    count(self, "begun")
    world.every(10, "_asks", beside(self, "clerk"))
end

function crowd._asks(self, event)
    self.state.sent += 1
    return world.call(event.args, "hear", self.state.sent, { timeout_ms = 60000 })
end

function crowd.hear(self, event)
    count(self, if event.args then "heard" else "strays")
end

function crowd.keeps_callers_waiting(self)
    count(self, "begun")
    count(self, "heard")
    world.call(beside(self, "clerk"), "hear_once_open", true, LONG)
    count(self, "done")
end

function crowd.hear_once_open(self, event)
    if not event.args then
        count(self, "strays")
    end
    ask_gate(self)
end

function crowd.traces(self)
    count(self, "begun")
    world.every(10, "_traces")
end

function crowd._traces(self)
    count(self, "sent")
    pcall(world.call, beside(self, "keeps_callers_waiting"), "hear", true, { timeout_ms = 40 })
    count(self, "ended")
end

function crowd.stop(_, event)
    world.cancel(event.args)
end

return crowd
