local board = {}

function board.rank(_self: Self, event: Event): { number }
    local weighted, oldest_ms = 0, 0
    for place, view in world.read_all(event.args) do
        weighted += place * view.state.badge
        oldest_ms = math.max(oldest_ms, view.age_ms)
    end
    return { weighted, oldest_ms }
end

return board
