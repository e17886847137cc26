local function setup()
    local state = { lot = "lantern", lasts_ms = 60000 }
    sim.spawn("hall:auction", { script = "auction", state = state, items = { lantern = 1 } })
    sim.spawn("ada", { items = { coins = 100 } })
    sim.spawn("bo", { items = { coins = 100 } })
end

local function bid(avatar, coins)
    return sim.start("hall:auction", "bid", {
        avatar = avatar,
        args = { coins = coins },
        offer = { give = { coins = coins } },
    })
end

test("the highest bidder gets the lot, and the others their coins back", function()
    setup()
    expect(sim.wait(bid("ada", 10)), "leading")
    expect(sim.wait(bid("bo", 10)), "too low")
    expect(sim.wait(bid("bo", 30)), "leading")
    sim.advance(61000)
    expect(sim.wait(bid("ada", 50)), "closed")
    expect(sim.get("ada").items, { coins = 100 })
    expect(sim.get("bo").items, { coins = 70, lantern = 1 })
    expect(sim.get("hall:auction").items, { coins = 30 })
end)

test("a bid waits for a slow one that came first", function()
    setup()
    sim.slow("ada", 300)
    local first, second = bid("ada", 40), bid("bo", 20)
    expect(sim.wait(second), "too low")
    expect(sim.wait(first), "leading")
end)

test("a bidder who is out of reach is repaid later", function()
    setup()
    sim.wait(bid("ada", 10))
    sim.cut("ada")
    expect(sim.wait(bid("bo", 20)), "leading")
    sim.advance(10000)
    expect(sim.get("ada").items, { coins = 90 })

    sim.heal()
    sim.advance(10000)
    expect(sim.get("ada").items, { coins = 100 })
end)
