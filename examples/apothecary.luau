local apothecary = {}

local PRICE = 5
local COOLDOWN_MS = 60000

local last_bought = world.store("last_bought")

function apothecary.buy(_self: Self, event: AvatarEvent): string
    local now = world.now()
    if now < (last_bought:get(event.avatar) or 0) + COOLDOWN_MS then
        return "come back later"
    end
    local potion = world.mint("potion")
    world.trade({ with = event.avatar, take = { coins = PRICE }, give = { [potion] = 1 } })
    last_bought:set(event.avatar, now)
    return "enjoy"
end

return apothecary
