local CHEST, DAY_MS = "town:chest", 20_000

test("pays one of eight claims at once, and again on the next day", function()
    sim.spawn(CHEST, { script = "daily-reward", state = { day_ms = DAY_MS }, items = { coins = 100 } })
    sim.spawn("ada")
    for day = 1, 2 do
        sim.advance(DAY_MS - sim.now() % DAY_MS + 1000)
        local claims, paid = {}, 0
        for at = 1, 8 do
            claims[at] = sim.start(CHEST, "claim", { avatar = "ada" })
        end
        for _, claim in claims do
            paid += if sim.wait(claim) then 1 else 0
        end
        expect({ paid, sim.get("ada").items.coins }, { 1, 10 * day })
    end
end)
