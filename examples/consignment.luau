local shop = {}

local PRICE = 10
local COMMISSION = PRICE // 10

function shop.buy(_self: Self, event: AvatarEvent): string
    world.trade({ with = event.avatar, take = { coins = PRICE }, give = { apple = 1 } })
    -- Each sale's timer is saved with its trade. The timers share no field, so no buyer waits for the landlord.
    world.after(0, "_pay", COMMISSION)
    return "enjoy"
end

-- A trade that times out has moved nothing, and the timer is tried again. After a day, the coins are still here and
-- `lanternfall failed` lists the debt.
function shop._pay(self: Self, event: Event)
    world.trade({ with = self.state.landlord, give = { coins = event.args } })
end

return shop
