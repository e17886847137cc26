local bakery = {}

function bakery.buy(self: Self, event: AvatarEvent): { receipt: string, sales: number }
    local name: string = event.args.ware
    local price: number = self.state.wares[name].price
    world.trade({ with = event.avatar, take = { coins = price }, give = { [name] = 1 } })
    self.state.wares[name].sold += 1
    self.state.sales += 1
    world.send(self.state.office, "note_sale", { ware = name, price = price })
    return { receipt = string.format("1 %s, %d coins", name, price), sales = self.state.sales }
end

return bakery
