-- Sells pies. It thanks each buyer in private, and keeps each sale for its creator's web service.
local vendor = {}

function vendor.buy(_self: Self, event: AvatarEvent)
    world.trade({ with = event.avatar, take = { coins = 3 }, give = { pie = 1 } })
    world.emit("sold", { buyer = event.avatar, coins = 3 }, { to = event.avatar, keep = true })
end

return vendor
