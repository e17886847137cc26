local PLOT, WEEK_MS = "north:plot", 10_000

local function rent(avatar)
    sim.send(PLOT, "rent", { avatar = avatar, offer = { give = { coins = 5 } } })
end

local function may_build(avatar)
    return sim.send(PLOT, "may_build", { avatar = avatar })
end

test("is its tenant's for as many weeks as she has paid", function()
    sim.spawn(PLOT, { script = "plot", state = { week_ms = WEEK_MS } })
    sim.spawn("ada", { items = { coins = 10 } })
    sim.spawn("bo", { items = { coins = 5 } })
    rent("ada")
    rent("ada")
    sim.advance(WEEK_MS)
    expect_error("conflict", rent, "bo")
    expect({ may_build("ada"), may_build("bo") }, { true, false })
    sim.advance(WEEK_MS)
    expect({ may_build("ada"), sim.feed()[1].data }, { false, "ada" })
    rent("bo")
    expect(sim.get(PLOT).items, { coins = 15 })
end)
