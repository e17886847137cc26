local shop = {}

-- Its rivals wait from the call until the record.
function shop.buy(self: Self, event: AvatarEvent): number | string
    if self.state.left == 0 then
        return "sold out"
    end
    local price = world.call(self.state.appraiser, "price")
    world.trade({ with = event.avatar, take = { coins = price }, give = { apple = 1 } })
    self.state.left -= 1
    return self.state.left
end

-- Its rivals run beside it.
function shop.toll(self: Self): number
    local price = self.state.price
    world.call(self.state.appraiser, "price")
    self.state.tolls += 1
    return price
end

function shop.price(self: Self): number
    return self.state.price
end

return shop
