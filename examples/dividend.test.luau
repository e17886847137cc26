local CHEST, MEMBERS = "hall:chest", { "ada", "bo", "cy" }

test("every member is paid once, through an outage and a crash", function()
    sim.spawn(CHEST, { script = "dividend", state = { members = MEMBERS, pot = 0 } })
    for _, member in MEMBERS do
        sim.spawn(member)
    end
    sim.spawn("patron", { items = { coins = 10 } })
    sim.send(CHEST, "donate", { avatar = "patron", args = 10, offer = { give = { coins = 10 } } })
    sim.cut("bo")
    sim.advance(61000)
    expect(sim.get("ada").items, { coins = 3 })
    sim.crash(CHEST)
    sim.heal()
    sim.advance(90000)
    for _, member in MEMBERS do
        expect(sim.get(member).items, { coins = 3 })
    end
    expect({ sim.get(CHEST).items, sim.get(CHEST).state.pot }, { { coins = 1 }, 1 })
end)
