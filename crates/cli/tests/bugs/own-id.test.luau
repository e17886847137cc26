-- A handler reads and writes its own object by an id from its arguments.

local function setup()
    sim.spawn("hq:helper", { script = "rivals-helper" })
    sim.spawn("fair:shop", { script = "own-id", state = { left = 1 } })
    sim.slow("hq:helper", 100)
end

for _, handler in { "sell_own", "sell_from" } do
    test(`{handler}: the last item is sold once`, function()
        setup()
        local first = sim.start("fair:shop", handler, { args = "fair:shop" })
        local second = sim.start("fair:shop", handler, { args = "fair:shop" })
        expect({ sim.wait(first), sim.wait(second), sim.get("fair:shop").state.left }, { "sold", "sold out", 0 })
    end)
end

for _, handler in { "compare_own", "compare" } do
    test(`{handler}: no rival runs between two looks`, function()
        setup()
        local looking = sim.start("fair:shop", handler, { args = "fair:shop" })
        sim.advance(30)
        sim.start("fair:shop", "restock")
        expect(sim.wait(looking), 0)
    end)
end
