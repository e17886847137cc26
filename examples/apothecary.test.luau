local SHOP = "moor:apothecary"
local PURCHASE = { avatar = "ada", offer = { give = { coins = 5 }, want = { ["creator/potion"] = 1 } } }

test("sells a player one potion a minute", function()
    sim.spawn(SHOP, { script = "apothecary" })
    sim.spawn("ada", { items = { coins = 20 } })
    expect(sim.send(SHOP, "buy", PURCHASE), "enjoy")
    expect(sim.send(SHOP, "buy", PURCHASE), "come back later")
    sim.advance(60000)
    expect(sim.send(SHOP, "buy", PURCHASE), "enjoy")
    expect(sim.get(SHOP).items, { coins = 10 })
end)

test("a double click buys once", function()
    sim.spawn(SHOP, { script = "apothecary" })
    sim.spawn("ada", { items = { coins = 20 } })
    sim.slow("ada", 100)
    local first, second = sim.start(SHOP, "buy", PURCHASE), sim.start(SHOP, "buy", PURCHASE)
    expect({ sim.wait(first), sim.wait(second) }, { "enjoy", "come back later" })
    expect(sim.get("ada").items, { coins = 15, ["creator/potion"] = 1 })
end)

test("a sale that fails starts no cooldown", function()
    sim.spawn(SHOP, { script = "apothecary" })
    sim.spawn("ada", { items = { coins = 4 } })
    expect_error("insufficient", sim.send, SHOP, "buy", PURCHASE)
    sim.write("ada", { mint = { coins = 1 } })
    expect(sim.send(SHOP, "buy", PURCHASE), "enjoy")
end)
