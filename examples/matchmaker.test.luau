local DESK = "arena:desk"

test("pairs neighbours in skill, and keeps the odd one waiting", function()
    sim.spawn(DESK, { script = "matchmaker" })
    local skills, joins = { ada = 90, bo = 20, cy = 85, di = 25, ed = 5 }, {}
    for avatar in skills do
        sim.spawn(avatar)
    end
    for avatar, skill in skills do
        table.insert(joins, sim.start(DESK, "join", { avatar = avatar, args = skill }))
    end
    for _, join in joins do
        sim.wait(join)
    end
    sim.advance(1000)
    expect(sim.get("arena:match-1").state.players, { "ada", "cy" })
    expect(sim.get("arena:match-2").state.players, { "di", "bo" })
    expect(sim.store(DESK, "queue"), { ed = 5 })
end)
