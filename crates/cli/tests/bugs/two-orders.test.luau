-- Two buyers come at once, and each is served or refused whole.

local function serve(handler, items, overlap)
    sim.spawn("hq:helper", { script = "rivals-helper" })
    sim.spawn("cafe:shop", { script = "two-orders", items = items })
    sim.slow("hq:helper", 40)
    for avatar, args in { ada = { dish = "tea", extra = "cake" }, bo = { dish = "cake", extra = "tea" } } do
        sim.spawn(avatar, { items = { coins = 10 } })
        sim.start("cafe:shop", handler, { avatar = avatar, args = args, offer = { give = { coins = 10 } } })
        sim.advance(if overlap then 0 else 1000)
    end
    sim.advance(2000)
    return sim.get("ada").items, sim.get("bo").items
end

for name, overlap in { ["control, one after the other"] = false, ["at once"] = true } do
    test(`{name}: two orders that use two keys of a store are both served`, function()
        expect({ serve("order", { meal = 10 }, overlap) }, { { meal = 1 }, { meal = 1 } })
    end)

    test(`{name}: the last pair of pearls goes to one buyer`, function()
        local ada, bo = serve("pair", { pearl = 2 }, overlap)
        expect(if ada.coins then { bo, ada } else { ada, bo }, { { pearl = 2 }, { coins = 10 } })
    end)
end
