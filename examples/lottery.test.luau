local LOTTERY = "fair:lottery"

local function enter(avatar)
    sim.spawn(avatar, { items = { coins = 2 } })
    return sim.send(LOTTERY, "enter", { avatar = avatar, offer = { give = { coins = 2 } } })
end

local function coins(id)
    return sim.get(id).items.coins or 0
end

test("one ticket wins the whole pot, and the next round has only its own tickets", function()
    sim.spawn(LOTTERY, { script = "lottery" })
    expect({ enter("ada"), enter("bo") }, { 1, 2 })
    sim.advance(61000)
    expect(math.max(coins("ada"), coins("bo")), 4)
    expect(enter("cy"), 1)
    sim.advance(60000)
    expect({ coins("cy"), coins(LOTTERY) }, { 2, 0 })
end)

test("a winner who is out of reach is paid later", function()
    sim.spawn(LOTTERY, { script = "lottery" })
    enter("ada")
    sim.cut("ada")
    sim.advance(65000)
    expect(coins(LOTTERY), 2)
    sim.heal()
    sim.advance(30000)
    expect(coins("ada"), 2)
end)
