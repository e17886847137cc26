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

return chair
