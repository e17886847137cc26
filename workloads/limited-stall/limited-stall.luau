local stall = {}

function stall.buy(self: Self, event: AvatarEvent): number | string
    if self.state.left == 0 then
        self.state.served += 1
        return "sold out"
    end
    world.trade({ with = event.avatar, take = { coins = self.state.price }, give = { apple = 1 } })
    self.state.left -= 1
    self.state.served += 1
    return self.state.left
end

return stall
