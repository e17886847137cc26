local stall = {}

function stall.buy(self, event)
    world.trade({ with = event.avatar, take = { coins = self.state.price }, give = { apple = 1 } })
    self.state.sold += 1
    return "enjoy"
end

return stall
