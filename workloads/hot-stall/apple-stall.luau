local stall = {}

function stall.buy(self: Self, event: AvatarEvent): number
    world.trade({ with = event.avatar, take = { coins = self.state.price }, give = { apple = 1 } })
    self.state.sold += 1
    return self.state.sold
end

return stall
