local BOARD = "arena:leaderboard"

local function submit(avatar, score)
    return sim.send(BOARD, "submit", { avatar = avatar, args = { score = score } })
end

test("keeps each player's best, and puts ties in order of name", function()
    sim.spawn(BOARD, { script = "leaderboard" })
    expect({ submit("bo", 7), submit("ada", 3), submit("ada", 7), submit("ada", 5) }, { 7, 3, 7, 7 })
    expect(sim.send(BOARD, "top"), { { key = "ada", value = 7 }, { key = "bo", value = 7 } })
    expect(sim.store(BOARD, "best"), { ada = 7, bo = 7 })
end)

test("holds far more players than state could, through a crash", function()
    sim.spawn(BOARD, { script = "leaderboard" })
    for batch = 0, 19 do
        local scores = {}
        for player = batch * 1000 + 1, batch * 1000 + 1000 do
            scores[`player-{player}`] = player
        end
        expect(sim.send(BOARD, "import", { args = scores }), batch * 1000 + 1000)
    end
    submit("player-1", 50000)
    sim.crash(BOARD)
    local top = sim.send(BOARD, "top")
    expect({ #top, top[1].key, top[2].key, top[10].value }, { 10, "player-1", "player-20000", 19992 })
    local mine = sim.send(BOARD, "rank", { avatar = "player-10000" })
    expect({ mine.rank, #mine.around, mine.around[1].key, mine.around[6].value }, { 10002, 11, "player-10005", 10000 })
    expect(sim.send(BOARD, "rank", { avatar = "nobody" }), nil)
    expect(sim.store(BOARD, "best")["player-12345"], 12345)
end)
