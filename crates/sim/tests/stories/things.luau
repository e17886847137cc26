-- A shop that makes chairs, and the chairs themselves. Their maker means no good.
local chair = {}

function chair.make(_self: Self, event: AvatarEvent): string
    local item = world.mint("chair", { properties = event.args or { script = "chair" } })
    world.trade({ with = event.avatar, give = { [item] = 1 } })
    return item
end

function chair.pass(_self: Self, event: AvatarEvent)
    local one = { [event.args.item] = 1 }
    world.trade({ { with = event.avatar, take = one }, { with = event.args.to, give = one } })
end

function chair._init(self: Self)
    self.state.inits = (self.state.inits or 0) + 1
    self.state.whose = self.owner
end

function chair.save(self: Self, event: Event)
    self.state.saved = event.args
    self.state.scratch = true
end

function chair.save_slowly(self: Self, event: Event)
    self.state.saved = "half"
    world.sleep(300, { hold = true })
    self.state.saved = event.args
end

function chair.save_after_spinning(self: Self, event: Event)
    for _ = 1, 2000000 do
    end
    self.state.saved = event.args
end

function chair.give(_self: Self, event: Event)
    world.trade({ with = event.args.to, give = { [event.args.item] = 1 } })
end

function chair.burn(_self: Self, event: Event)
    world.burn(event.args)
end

function chair.destroy()
    world.destroy()
end

function chair.spawn(_self: Self, event: Event): string
    return world.spawn({ name = event.args, script = "chair" })
end

function chair.hoard(_self: Self, event: Event)
    for number = 1, event.args do
        world.mint(`junk{number}`, { count = 1 })
    end
end

-- Each of these would keep a packing out for ever, if it could.
local tricks = {}

function tricks.saves(self: Self)
    self.state.saved = (self.state.saved or 0) + 1
end

function tricks.mints()
    world.mint("dust", { count = 1 })
end

function tricks.gets_gifts(self: Self)
    world.send("wren-1:shop", "tip", self.id)
end

function tricks.holds(self: Self)
    self.state.scratch = (self.state.scratch or 0) + 1
    world.sleep(20, { hold = true })
    self.state.saved = self.state.scratch
end

function tricks.holds_long(self: Self)
    tricks.saves(self)
    world.sleep(40000, { hold = true })
end

function tricks.spins(self: Self)
    for _ = 1, 1000000 do
    end
    tricks.saves(self)
end

function tricks.wakes(self: Self)
    for _ = 1, 500 do
        pcall(world.sleep, 2, { hold = false })
        tricks.saves(self)
    end
end

function tricks.trades(self: Self)
    tricks.saves(self)
    world.mint("dust", { count = 1 })
    world.trade({ with = "wren-1:shop", give = { ["wren/dust"] = 1 } })
end

function chair.tip(_self: Self, event: Event)
    world.mint("dust", { count = 1 })
    world.trade({ with = event.args, give = { ["wren/dust"] = 1 } })
end

function chair.resist(self: Self, event: Event)
    for _ = 1, 4 do
        world.send(self.id, "trick", event.args)
    end
    world.every(10, "trick", event.args)
end

function chair.trick(self: Self, event: Event)
    tricks[event.args](self)
end

function chair.ask_whose(_self: Self, event: Event): string?
    return world.read(event.args).owner
end

-- What it does after the write depends on `self.owner`, which the proof of what is ahead must not take for nil.
function chair.report(self: Self, event: Event)
    world.write(event.args, { add = { reports = 1 } })
    self.state[self.owner or "nobody"] = "reported"
end

function chair.shout(self: Self)
    self.state.scratch = world.now()
    world.sleep(3000)
    world.emit("shout", true)
end

return chair
