local best = world.store("best")

local dartboard = {}

function dartboard.throw(_self: Self, event: AvatarEvent): { score: number, leaders: { StoreEntry } }
    local score = 0
    for _, dart in event.args.darts do
        score += dart.points * (dart.times or 1)
    end
    if score > (best:get(event.avatar) or 0) then
        best:set(event.avatar, score)
    end
    return { score = score, leaders = best:top(3) }
end

return dartboard
