local office = {}

function office.buy(self: Self, event: AvatarEvent): string
    if self.state.seats[event.args] then
        return "taken"
    end
    world.trade({ with = event.avatar, take = { coins = 5 } })
    self.state.seats[event.args] = event.avatar
    return "yours"
end

function office.upgrade(self: Self, event: AvatarEvent): string
    if self.state.box then
        return "taken"
    end
    local price = world.call("hall:manager", "quote")
    world.trade({ with = event.avatar, take = { coins = price } })
    self.state.box = event.avatar
    return "yours"
end

return office
