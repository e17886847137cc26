local MARKET = "town:market"

local function list_chair(price)
    local item = sim.send("town:shop", "buy", { avatar = "ada", offer = { give = { coins = 10 } } })
    local listing = { avatar = "ada", args = { item = item, price = price }, offer = { give = { [item] = 1 } } }
    return sim.send(MARKET, "list", listing), item
end

local function open()
    sim.spawn(MARKET, { script = "market" })
    sim.spawn("town:shop", { script = "furniture" })
    sim.spawn("ada", { items = { coins = 20 } })
    sim.spawn("bo", { items = { coins = 100 } })
end

test("finds the cheapest lot first, and sells it once", function()
    open()
    local dear = list_chair(100)
    local cheap, item = list_chair(9)
    expect(sim.send(MARKET, "search", { args = string.match(item, "^(.+)#") }), { cheap, dear })
    local purchase = { avatar = "bo", args = cheap, offer = { give = { coins = 9 } } }
    expect(sim.send(MARKET, "buy", purchase), item)
    expect_error("not_found", sim.send, MARKET, "buy", purchase)
    expect({ sim.get("ada").items, sim.get("bo").items }, { { coins = 9 }, { coins = 91, [item] = 1 } })
end)

test("gives a lot back only to its seller", function()
    open()
    local lot, item = list_chair(5)
    expect_error("denied", sim.send, MARKET, "cancel", { avatar = "bo", args = lot })
    sim.send(MARKET, "cancel", { avatar = "ada", args = lot })
    expect(sim.get("ada").items[item], 1)
    expect_error("invalid", list_chair, 0.5)
end)
