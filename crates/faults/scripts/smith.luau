-- Mints a sword for each sale, and passes a coin of the price on. Each sword that it burns leaves it one slag, so
-- that a backup's items alone say how many there should be.
local smith = {}

function smith.forge(self: Self, event: AvatarEvent): string
    local sword = world.mint("sword", { properties = { order = event.args.order } })
    world.trade({
        { with = event.avatar, take = { coins = self.state.price }, give = { [sword] = 1 } },
        { with = self.state.affiliate, give = { coins = 1 } },
    })
    return sword
end

function smith.spoil(self: Self, event: AvatarEvent)
    smith.forge(self, event)
    error("the blade has cracked")
end

function smith.melt(_self: Self, event: AvatarEvent)
    world.trade({ with = event.avatar, take = { [event.args.sword] = 1 } })
    world.burn(event.args.sword)
    world.mint("slag")
end

return smith
