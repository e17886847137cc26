local function setup()
    sim.spawn("square:crier", { script = "crier" })
    sim.spawn("harbour:board", { script = "signboard", state = { crier = "square:crier" } })
    sim.advance(500)
end

test("a signboard shows each announcement", function()
    setup()
    for _, text in { "doors open", "encore" } do
        sim.send("square:crier", "announce", { args = text })
        sim.advance(100)
        expect(sim.get("harbour:board").state.text, text)
    end
end)

test("one that could not hear an announcement asks for it", function()
    setup()
    local too_long = string.rep("la", 1000)
    sim.send("square:crier", "announce", { args = too_long })
    sim.advance(500)
    expect(sim.get("harbour:board").state.text, too_long)
end)

test("it catches up after a cut", function()
    setup()
    sim.cut("harbour:board")
    sim.send("square:crier", "announce", { args = "fire drill" })
    sim.advance(15000)
    sim.heal()
    sim.advance(5000)
    expect(sim.get("harbour:board").state.text, "fire drill")
end)
