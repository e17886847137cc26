test("each dancer stops five seconds after they last began", function()
    sim.spawn("club:floor", { script = "floor" })
    for _, avatar in { "ada", "bo", "cy" } do
        sim.send("club:floor", "dance", { avatar = avatar })
    end
    sim.advance(3000)
    sim.send("club:floor", "dance", { avatar = "bo" })
    sim.send("club:floor", "leave", { avatar = "cy" })
    sim.advance(3000)
    expect(sim.get("club:floor").state, { ada = "resting", bo = "dancing" })
    sim.crash("club:floor")
    sim.advance(5000)
    expect(sim.get("club:floor").state, { ada = "resting", bo = "resting" })
end)
