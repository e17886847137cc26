local SHOP, MARKET = "town:shop", "town:market"

local function paying(avatar, coins, args)
    return { avatar = avatar, args = args, offer = { give = { coins = coins } } }
end

local function placed_chair()
    sim.spawn(SHOP, { script = "furniture" })
    sim.spawn("ada", { items = { coins = 10 } })
    sim.spawn("bo", { items = { coins = 50 } })
    return sim.place_thing("ada", sim.send(SHOP, "buy", paying("ada", 10)), "north")
end

test("only its owner paints a chair", function()
    local chair = placed_chair()
    expect_error("denied", sim.send, chair, "paint", { avatar = "bo", args = "green" })
    expect_error("denied", sim.send, chair, "buy", paying("bo", 10))
end)

test("a chair keeps its colour, and nothing else, when it is sold", function()
    local chair = placed_chair()
    sim.send(chair, "paint", { avatar = "ada", args = "red" })
    sim.send(chair, "sit", { avatar = "ada" })
    sim.crash(chair)
    local item = sim.pack(chair)

    sim.spawn(MARKET, { script = "market" })
    local lot = sim.send(MARKET, "list", { avatar = "ada", args = { item = item, price = 30 }, offer = { give = { [item] = 1 } } })
    sim.send(MARKET, "buy", paying("bo", 30, lot))
    local view = sim.get(sim.place_thing("bo", item, "south"))
    expect({ view.owner, view.state }, { "bo", { saved = { colour = "red" } } })
end)
