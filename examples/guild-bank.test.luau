local BANK = "guilds-1:owls"

test("takes members' deposits, and pays out no more than it has", function()
    sim.spawn(BANK, { script = "guild-bank", state = { officer = "ada" } })
    sim.spawn("ada")
    sim.spawn("bo", { items = { coins = 25 } })
    local deposit = { avatar = "bo", args = { coins = 25 }, offer = { give = { coins = 25 } } }
    expect_error("denied", sim.send, BANK, "deposit", deposit)
    sim.send(BANK, "admit", { avatar = "ada", args = "bo" })
    sim.send(BANK, "deposit", deposit)
    expect_error("denied", sim.send, BANK, "withdraw", { avatar = "bo", args = { coins = 1 } })

    local withdrawals, paid = {}, 0
    for at = 1, 10 do
        withdrawals[at] = sim.start(BANK, "withdraw", { avatar = "ada", args = { coins = 10 } })
    end
    for _, withdrawal in withdrawals do
        paid += if pcall(sim.wait, withdrawal) then 1 else 0
    end
    expect({ paid, sim.get("ada").items.coins, sim.get(BANK).items.coins }, { 2, 20, 5 })
end)
