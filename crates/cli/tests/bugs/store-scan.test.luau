local function fill()
    sim.spawn("r:scan", { script = "store_scan" })
    for i = 1, 1500 do
        sim.send("r:scan", "put", { args = i })
    end
end

test("a handler can sum many tables of a store, by key or by page", function()
    fill()
    expect(sim.send("r:scan", "sum"), 1500)
    expect(sim.send("r:scan", "sum_pages"), 1500)
end)

test("edits among many tables are all saved, before a sleep and at the end", function()
    fill()
    sim.send("r:scan", "raise_some")
    expect(sim.send("r:scan", "sum"), 1530)
end)
