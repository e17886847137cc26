-- More saved sends fail than one answer lists.
test("every payout that failed can be retried", function()
    sim.deploy("payer", [[return {
        owe = function() for _ = 1, 600 do world.send("bank:treasury", "pay", "ada") end end,
        pay = function(self, event) world.trade({ with = event.args, give = { coins = 1 } }) end,
    }]])
    sim.spawn("arena:judge", { script = "payer" })
    sim.spawn("bank:treasury", { script = "payer" })
    sim.spawn("ada")
    sim.send("arena:judge", "owe")
    sim.send("arena:judge", "owe")
    sim.advance(5000)
    sim.write("bank:treasury", { mint = { coins = 1200 } })
    sim.retry_failed("bank:treasury")
    sim.retry_failed("arena:judge")
    sim.advance(20000)
    expect(sim.get("ada").items, { coins = 1200 })
end)
