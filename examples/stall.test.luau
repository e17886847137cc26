local function setup()
    sim.spawn("market:stall", { script = "stall", state = { price = 10, sold = 0 }, items = { apple = 1 } })
    sim.spawn("ada", { items = { coins = 25 } })
end

local function buy(coins)
    local offer = { give = { coins = coins }, want = { apple = 1 } }
    return sim.send("market:stall", "buy", { avatar = "ada", offer = offer })
end

test("swaps an apple for its price", function()
    setup()
    expect(buy(10), "enjoy")
    expect(sim.get("ada").items, { coins = 15, apple = 1 })
    expect(sim.get("market:stall").items, { coins = 10 })
    expect(sim.get("market:stall").state.sold, 1)
end)

test("cannot take more than the buyer offered", function()
    setup()
    expect_error("denied", buy, 9)
    expect(sim.get("ada").items, { coins = 25 })
end)

test("charges nothing once it is sold out", function()
    setup()
    buy(10)
    expect_error("insufficient", buy, 10)
    expect(sim.get("ada").items, { coins = 15, apple = 1 })
end)

test("moves nothing while the buyer's server is out of reach", function()
    setup()
    sim.cut("ada")
    expect_error({ "refused", "timeout" }, buy, 10)
    sim.heal()
    sim.advance(5000)
    expect(sim.get("ada").items, { coins = 25 })
    expect(sim.get("market:stall").items, { apple = 1 })
end)
