--!strict
-- The tills and the clock of a creator who gets banned, and a neighbour of theirs.

local racket = {}

function racket.buy(self: Self, event: AvatarEvent)
    local how = event.args.how
    if how == "sleep" then
        world.sleep(event.args.ms)
    end
    world.trade({ with = event.avatar, take = { groats = 1 } })
    self.state.sold += 1
    if how == "call" then
        world.sleep(event.args.ms)
        world.call(event.args.other, "book")
    end
end

function racket.book(self: Self)
    self.state.booked += 1
end

-- None of the clock's handlers waits, so each shows in `starts` as soon as it has begun.
function racket.wind(_self: Self, event: Event)
    world.every(event.args.ms, "_tick", event.args.ticks)
    world.watch(event.args.neighbour, "_see")
    world.listen(event.args.neighbour, "post", "touch")
end

function racket.stop(_self: Self, event: Event)
    world.unwatch(event.args)
    world.unlisten(event.args, "post")
end

function racket.touch(self: Self)
    self.state.starts += 1
end

function racket._tick(self: Self, event: Event)
    self.state.starts += 1
    self.state.ticks += 1
    if self.state.ticks == event.args then
        world.cancel("_tick")
    end
end

function racket._see(self: Self, event: WatchEvent)
    self.state.starts += 1
    self.state.seen = event.view.state.posted
end

function racket.note(self: Self, event: Event)
    self.state.starts += 1
    table.insert(self.state.notes, event.args)
end

function racket.post(self: Self, event: Event)
    self.state.posted += 1
    world.send(event.args, "note", self.state.posted)
    world.emit("post")
    world.every(30, "_idle")
end

-- Its ticks do nothing, so the neighbour's shard owes a mark through splits, backups and snapshots.
function racket._idle()
    if math.random(50) == 1 then
        world.cancel("_idle")
    end
end

function racket.ask(_self: Self, event: Event)
    world.call(event.args, "touch")
end

return racket
