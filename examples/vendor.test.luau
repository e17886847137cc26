local PRICE = { give = { coins = 3 }, want = { pie = 1 } }

test("each sale is kept once, and followers of the vendor see none", function()
    sim.spawn("fair:vendor", { script = "vendor", items = { pie = 9 } })
    sim.spawn("ada", { items = { coins = 7 } })
    for _ = 1, 2 do
        sim.send("fair:vendor", "buy", { avatar = "ada", offer = PRICE })
        sim.crash("fair:vendor")
    end
    expect_error("insufficient", sim.send, "fair:vendor", "buy", { avatar = "ada", offer = PRICE })
    sim.advance(1000)
    local feed = sim.feed()
    expect({ #feed, feed[2].number, feed[2].id }, { 2, 2, "fair:vendor" })
    expect(feed[2].data, { buyer = "ada", coins = 3 })
    expect(sim.emits("fair:vendor"), {})
end)
