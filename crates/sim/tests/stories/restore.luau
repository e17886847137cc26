--!nonstrict
-- Work that a backup may catch half done.

local busy = {}

function busy._init(self: any)
    if self.state.slow_init then
        world.sleep(3000)
        self.state.trail ..= "init, "
    end
end

function busy.mark(self: any, event: any)
    self.state.trail ..= event.args
end

-- Numbers 1 to `last` go to `to`, one for each tick. The timer is set again only after a wait.
function busy.count(self: any, event: any)
    self.state.n += 1
    world.send(event.args.to, "hear", self.state.n)
    world.sleep(1)
    if self.state.n < event.args.last then
        world.after(1, "count", event.args)
    end
end

function busy.hear(self: any, event: any)
    self.state.trail ..= `{event.args} `
end

function busy.flood(_: any, event: any)
    for _ = 1, 1000 do
        world.send(event.args, "add")
    end
end

function busy.add(self: any)
    self.state.n += 1
end

-- Every coin comes back, if every handler finishes and every send arrives once.
function busy.lend(_: any, event: any)
    world.trade({ with = event.args, give = { coins = 1 } })
    world.send(event.args, "repay")
end

function busy.repay(_: any, event: any)
    world.sleep(2)
    world.trade({ with = event.from, give = { coins = 1 } })
end

function busy.hold_lock(self: any, event: any)
    world.lock("till")
    self.state.trail ..= `{event.args} in, `
    world.sleep(3000)
    self.state.trail ..= `{event.args} out, `
    return "old code"
end

function busy.line_up(_: any, event: any)
    for number = 1, 12 do
        world.send(event.args.to, event.args.name, number)
    end
end

function busy.hear_in_turn(self: any, event: any)
    world.lock("till")
    busy.hear(self, event)
end

function busy.hear_later(self: any, event: any)
    world.sleep(3000)
    busy.hear(self, event)
end

function busy.call_until_heard(self: any, event: any)
    repeat
        local is_heard, result = pcall(world.call, event.args, "hold_lock", "callee", { key = "once", timeout_ms = 9000 })
        self.state.trail ..= if is_heard then result else `{result.code}, `
    until is_heard
end

-- Neither the write nor the call has a key, and a timeout would end the handler.
function busy.ask(self: any, event: any)
    for _ = 1, 20 do
        world.write(event.args, { add = { n = 100 } })
        local count = world.call(event.args, "add_slowly")
        self.state.trail ..= `{count} `
    end
end

function busy.add_slowly(self: any)
    self.state.n += 1
    world.sleep(math.random(150))
    return self.state.n
end

function busy.watch_later(self: any, event: any)
    self.state.n = 1
    world.sleep(1000)
    world.watch(event.args, "_seen")
end

function busy._seen(self: any)
    self.state.n = 2
end

return busy
