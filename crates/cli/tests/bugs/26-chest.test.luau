-- Two handlers check, have an effect, sleep, and act on the check. Only one wins.

for handler, prize in { claim_quietly = "yours", claim_and_print = "yours", take = "sword" } do
    test(`{handler}: one of two rivals wins`, function()
        sim.spawn("hq:helper", { script = "rivals-helper" })
        sim.spawn("cave:chest", { script = "26-chest", state = { list = { "sword", "bow", "axe" } } })
        local first = sim.start("cave:chest", handler, { avatar = "ada", args = "sword" })
        local second = sim.start("cave:chest", handler, { avatar = "bo", args = "sword" })
        local winners = 0
        for _, pending in { first, second } do
            winners += if select(2, pcall(sim.wait, pending)) == prize then 1 else 0
        end
        expect(winners, 1)
    end)
end
