local smith = {}

local PRICE, SHARE = 20, 2

function smith.buy(self: Self, event: AvatarEvent): string
    local sword = world.mint("sword", { properties = { made_for = event.avatar, damage = 7 } })
    world.trade({
        { with = event.avatar, take = { coins = PRICE }, give = { [sword] = 1 } },
        { with = self.state.affiliate, give = { coins = SHARE } },
    })
    return sword
end

function smith.appraise(self: Self, event: AvatarEvent): number?
    local item = world.item(event.avatar, event.args)
    return if item and item.creator == self.creator then item.properties.damage else nil
end

function smith.melt(_self: Self, event: AvatarEvent)
    world.trade({ with = event.avatar, take = { [event.args] = 1 }, give = { coins = 5 } })
    -- Another creator's sword cannot be burned, and that error undoes the trade.
    world.burn(event.args)
end

return smith
