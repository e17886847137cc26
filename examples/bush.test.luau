local BUSH = "heath:bush"

test("one of two pickers gets the berry, and another grows", function()
    sim.spawn(BUSH, { script = "bush" })
    sim.spawn("ada")
    sim.spawn("bo")
    sim.slow("ada", 200)
    local slow, quick = sim.start(BUSH, "pick", { avatar = "ada" }), sim.start(BUSH, "pick", { avatar = "bo" })
    expect({ sim.wait(slow), sim.wait(quick) }, { "nothing here", "picked" })
    expect({ sim.get("ada").items, sim.get("bo").items }, { {}, { ["creator/berry"] = 1 } })
    sim.advance(30000)
    expect(sim.send(BUSH, "pick", { avatar = "ada" }), "picked")
end)
