local smith = {}

function smith.buy(self: Self, event: AvatarEvent): number
    local price = self.state.price
    local sword = world.mint("sword", { properties = { made_for = event.avatar, damage = 7 } })
    world.trade({
        { with = event.avatar, take = { coins = price }, give = { [sword] = 1 } },
        { with = event.args, give = { coins = price // 10 } },
    })
    self.state.sold += 1
    return self.state.sold
end

return smith
