-- Every player's best score. A store holds a million of them, and keeps them in order.
local leaderboard = {}
local best = world.store("best")

-- Records the avatar's score if it beats their best, and returns their best.
function leaderboard.submit(_self: Self, event: AvatarEvent): number
    local score = math.max(event.args.score, best:get(event.avatar) or 0)
    best:set(event.avatar, score)
    return score
end

-- Takes up to 1,000 scores from an older game, as { player = score }.
function leaderboard.import(_self: Self, event: Event): number
    if event.from then
        error({ code = "denied", message = "only a game server may import scores" })
    end
    for player, score in event.args do
        best:set(player, score)
    end
    return best:count()
end

function leaderboard.top(): { StoreEntry }
    return best:top(10)
end

-- The avatar's rank, and up to five players on each side. It returns nothing for an avatar with no score.
function leaderboard.rank(_self: Self, event: AvatarEvent): { rank: number, around: { StoreEntry } }?
    local score = best:get(event.avatar)
    if not score then
        return nil
    end
    local ahead = best:ahead(score, event.avatar)
    return { rank = ahead + 1, around = best:top(11, math.max(0, ahead - 5)) }
end

return leaderboard
