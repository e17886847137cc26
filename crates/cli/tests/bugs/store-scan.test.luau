local known_bug = require("./known_bug")

test("a handler can sum many tables of a store", known_bug(801, "at a stretch", function()
    sim.spawn("r:scan", { script = "store_scan" })
    for i = 1, 1500 do
        sim.send("r:scan", "put", { args = i })
    end
    expect(sim.send("r:scan", "sum"), 1500)
end))
