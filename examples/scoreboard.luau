local scoreboard = { max_age_ms = 1000 }

type Row = { player: string, score: number }

function scoreboard.top(self: Self): { Row }
    local rows = {}
    for _, player in world.read_all(self.state.players) do
        table.insert(rows, { player = player.id, score = player.state.score or 0 })
    end
    table.sort(rows, function(a: Row, b: Row): boolean
        return a.score > b.score
    end)
    return { rows[1], rows[2], rows[3] }
end

return scoreboard
