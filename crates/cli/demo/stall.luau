-- Sells apples. The trade is all or nothing, and can take no more than the buyer offered.
local stall = {}

function stall.buy(self: Self, event: AvatarEvent): string
    local price = self.state.price
    world.trade({ with = event.avatar, take = { coins = price }, give = { apple = 1 } })
    self.state.sold += 1
    print(`sold an apple to {event.avatar} for {price} coins`)
    return "enjoy"
end

return stall
