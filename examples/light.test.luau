local function setup()
    sim.spawn("singer", { state = { position = { x = 0, y = 0 } } })
    sim.spawn("rig:light", { script = "light", state = { performer = "singer" } })
    sim.advance(200)
end

local function last_emit()
    local emits = sim.emits("rig:light")
    return emits[#emits]
end

test("follows the performer", function()
    setup()
    sim.write("singer", { set = { position = { x = 3, y = 4 } } })
    sim.advance(200)
    expect(last_emit(), { name = "aim", data = { x = 3, y = 4 } })
end)

test("dims when it loses the performer, and finds her again", function()
    setup()
    sim.cut("singer")
    sim.write("singer", { set = { position = { x = 7, y = 1 } } })
    sim.advance(3000)
    expect(last_emit(), { name = "dim" })

    sim.heal()
    sim.advance(3000)
    expect(last_emit(), { name = "aim", data = { x = 7, y = 1 } })
end)
