local PRICE = { give = { coins = 3 }, want = { pie = 1 } }

test("each sale is kept once, and only its buyer's server sees it", function()
    sim.spawn("fair:vendor", { script = "vendor", items = { pie = 9 } })
    sim.spawn("ada", { items = { coins = 7 } })
    sim.place("ada", "fair")
    for sales = 1, 2 do
        sim.send("fair:vendor", "buy", { avatar = "ada", offer = PRICE })
        expect(#sim.emits_to("ada"), sales)
        sim.crash("fair:vendor")
        sim.advance(20000)
    end
    expect_error("insufficient", sim.send, "fair:vendor", "buy", { avatar = "ada", offer = PRICE })
    sim.advance(1000)
    local feed = sim.feed()
    expect({ #feed, feed[2].number, feed[2].id }, { 2, 2, "fair:vendor" })
    expect(feed[2].data, { buyer = "ada", coins = 3 })
    expect(sim.emits("fair:vendor"), {})
end)
