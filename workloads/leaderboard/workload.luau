--!strict
-- One board, whose store has a million players. Each request raises a random player's score far enough to change its
-- rank. The variants do something else on the same full board.

local common = require("../common")

local BOARD = "arena:board"
local PLAYERS = 1_000_000

local variant: string? = nil

local function is_top_ten(entries: { { key: string, value: number } }): boolean
    for place, entry in entries do
        if entry.key ~= `player-{PLAYERS + 1 - place}` or entry.value ~= PLAYERS + 1 - place then
            return false
        end
    end
    return #entries == 10
end

return {
    objects = 1,
    warm_up_s = 12,
    variants = { "field", "top", "rank" },
    object = function(): common.Object
        return { id = BOARD, script = "board", state = { players = PLAYERS, total = 0 } }
    end,
    setup = function(ctx: common.Context)
        variant = ctx.variant
    end,
    streams = {
        {
            name = "score",
            share = 1,
            request = function(ctx: common.Context): common.Request
                local number, points = ctx.random(PLAYERS), ctx.random(1_000)
                local args = { player = `player-{number}`, points = points }
                return { to = BOARD, event = variant or "score", args = args, number = number }
            end,
            check = common.checking(function(request: common.Request, reply: common.Reply): boolean
                if variant == "top" then
                    return is_top_ten(reply.result)
                elseif variant == "rank" then
                    local ahead = PLAYERS - request.number
                    local own = reply.result.around[math.min(ahead, 5) + 1]
                    return reply.result.ahead == ahead and own.key == request.args.player
                end
                return reply.result >= request.args.points + (if variant then 0 else request.number)
            end),
        },
    },
}
