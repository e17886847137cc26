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
