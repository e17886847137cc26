test("sells a seat once, and charges no one else", function()
    sim.spawn("hall:office", { script = "box-office", state = { seats = {} } })
    local purchases = {}
    for _, avatar in { "ada", "bo" } do
        sim.spawn(avatar, { items = { coins = 5 } })
    end
    sim.slow("ada", 100)
    for _, avatar in { "ada", "bo" } do
        local event = { avatar = avatar, args = "a1", offer = { give = { coins = 5 } } }
        purchases[avatar] = sim.start("hall:office", "buy", event)
    end
    expect({ sim.wait(purchases.ada), sim.wait(purchases.bo) }, { "taken", "yours" })
    expect({ sim.get("ada").items, sim.get("bo").items }, { { coins = 5 }, {} })
    expect(sim.get("hall:office").state.seats, { a1 = "bo" })
end)

test("sells the box once, though it asks for the price in between", function()
    sim.deploy("manager", "return { quote = function() return 50 end }")
    sim.spawn("hall:manager", { script = "manager" })
    sim.spawn("hall:office", { script = "box-office" })
    local purchases = {}
    for _, avatar in { "ada", "bo" } do
        sim.spawn(avatar, { items = { coins = 50 } })
    end
    for _, avatar in { "ada", "bo" } do
        purchases[avatar] = sim.start("hall:office", "upgrade", { avatar = avatar, offer = { give = { coins = 50 } } })
    end
    expect({ sim.wait(purchases.ada), sim.wait(purchases.bo) }, { "yours", "taken" })
    expect(sim.get("hall:office").items, { coins = 50 })
end)
