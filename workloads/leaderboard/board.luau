-- A leaderboard that fills itself, with each player's number as their score.
local board = {}
local scores = world.store("scores")

function board._init()
    world.after(0, "_fill")
end

function board._fill(self: Self)
    local count = scores:count()
    for number = count + 1, math.min(count + 999, self.state.players) do
        scores:set(`player-{number}`, number)
    end
    if count < self.state.players then
        world.after(0, "_fill")
    else
        self.state.is_full = true
    end
end

local function require_full(self: Self)
    if not self.state.is_full then
        error({ code = "refused", message = "the board is still filling" })
    end
end

function board.score(self: Self, event: Event): number
    require_full(self)
    local score = scores:get(event.args.player) + event.args.points
    scores:set(event.args.player, score)
    return score
end

function board.field(self: Self, event: Event): number
    require_full(self)
    self.state.total += event.args.points
    return self.state.total
end

function board.top(self: Self): { StoreEntry }
    require_full(self)
    return scores:top(10)
end

function board.rank(self: Self, event: Event): { ahead: number, around: { StoreEntry } }
    require_full(self)
    local ahead = scores:ahead(scores:get(event.args.player), event.args.player)
    return { ahead = ahead, around = scores:top(11, math.max(0, ahead - 5)) }
end

return board
