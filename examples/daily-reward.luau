-- Pays each player once a day, from the coins that the object holds. A game with shorter days sets `day_ms`.
local reward = {}
local paid_days = world.store("paid_days")
local COINS, DAY_MS = 10, 24 * 3_600_000

-- Says whether it has paid. Rival claims need no lock, since each runs as if it were alone.
function reward.claim(self: Self, event: AvatarEvent): boolean
    local today = world.now() // (self.state.day_ms or DAY_MS)
    if (paid_days:get(event.avatar) or -1) >= today then
        return false
    end
    world.trade({ with = event.avatar, give = { coins = COINS } })
    paid_days:set(event.avatar, today)
    return true
end

return reward
