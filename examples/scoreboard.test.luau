local function setup()
    local players = {}
    for i = 1, 10 do
        players[i] = `player-{i}`
        sim.spawn(players[i], { state = { score = i * 10 } })
    end
    sim.spawn("arena:board", { script = "scoreboard", state = { players = players } })
end

test("shows the best three of ten", function()
    setup()
    sim.write("player-2", { add = { score = 75 } })
    expect(sim.send("arena:board", "top"), {
        { player = "player-10", score = 100 },
        { player = "player-2", score = 95 },
        { player = "player-9", score = 90 },
    })
end)

test("waits for slow players together, not one after another", function()
    setup()
    for i = 1, 3 do
        sim.slow(`player-{i}`, 300)
    end
    local started = sim.now()
    sim.send("arena:board", "top")
    local waited = sim.now() - started
    assert(waited >= 300 and waited < 600, `waited {waited} ms`)
end)

test("fails rather than show a score that is too old", function()
    setup()
    sim.send("arena:board", "top")
    sim.cut("player-7")
    sim.advance(1100)
    expect_error({ "stale", "timeout" }, sim.send, "arena:board", "top")
end)
