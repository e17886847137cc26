-- While `balk` holds a code, the note "bad" and every tick and view fail with it.
local depot = {}

local function balk(self)
    if self.state.balk then
        error({ code = self.state.balk, message = "not now" })
    end
end

function depot.ship(_, event)
    for _, note in event.args.notes do
        world.send(event.args.to, event.args.name or "take", note)
    end
end

function depot.take(self, event)
    if event.args == "bad" then
        balk(self)
    end
    self.state.trail ..= `{event.args} `
end

function depot.hand_over(self, event)
    world.trade({ with = event.args, give = { hat = 1 } })
    self.state.trail ..= `{event.args} `
end

function depot.take_slowly(self, event)
    world.read(event.from, { fresh = true })
    depot.take(self, event)
    world.sleep(5)
end

function depot.take_in_part(self)
    self.state.trail ..= "part "
    world.sleep(1)
    balk(self)
end

function depot.take_in_turn(self, event)
    world.lock("trail")
    if event.args == "bad" then
        world.read(self.state.far, { fresh = true, timeout_ms = 300 })
    end
    self.state.trail ..= `{event.args} `
end

function depot.take_in_the_end(self, event)
    balk(self)
    while self.state.trail == "" do
        world.sleep(10)
    end
    depot.take(self, event)
end

function depot.nap_and_take(self, event)
    world.sleep(2000)
    balk(self)
    depot.take(self, event)
end

function depot.plan_nap(_, event)
    world[event.args.call](event.args.ms, "nap_and_take", "nap", { id = event.args.id })
end

function depot.unplan_nap(_, event)
    world.cancel("nap_and_take", event.args.id)
end

function depot.ask(_, event)
    return world.call(event.args, "take", "called")
end

function depot.plan(_, event)
    world[event.args.call](event.args.ms, "take", event.args.note, { id = "one" })
end

function depot.unplan()
    world.cancel("take", "one")
end

function depot.follow(_, event)
    world.watch(event.args, "_seen")
end

function depot._seen(self, event)
    balk(self)
    self.state.trail ..= `{event.view.state.n} `
end

return depot
