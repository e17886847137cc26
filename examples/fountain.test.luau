local FOUNTAIN = "square:fountain"

local function drink(avatar)
    return sim.send(FOUNTAIN, "drink", { avatar = avatar })
end

test("each player has a cooldown of their own, which outlasts a crash and leaves nothing", function()
    sim.spawn(FOUNTAIN, { script = "fountain" })
    expect(drink("ada"), "refreshed")
    sim.advance(5000)
    expect(drink("bo"), "refreshed")
    sim.crash(FOUNTAIN)
    expect(drink("ada"), "not thirsty")
    sim.advance(6000)
    expect({ drink("ada"), drink("bo") }, { "refreshed", "not thirsty" })
    sim.advance(11000)
    expect(sim.store(FOUNTAIN, "resting"), {})
end)
