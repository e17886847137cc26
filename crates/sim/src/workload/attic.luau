-- A workshop that makes chairs and passes them on, and the chairs themselves.
local chair = {}

function chair.make(_self: Self, event: AvatarEvent): string
    local item = world.mint("chair", { properties = { script = "attic" } })
    world.trade({ with = event.avatar, give = { [item] = 1 } })
    return item
end

function chair.pass(_self: Self, event: AvatarEvent)
    local one = { [event.args.item] = 1 }
    world.trade({ { with = event.avatar, take = one }, { with = event.args.to, give = one } })
end

function chair._init(self: Self)
    self.state.sat_on_by = self.owner
end

function chair.paint(self: Self, event: Event)
    self.state.saved = { colour = event.args }
end

return chair
