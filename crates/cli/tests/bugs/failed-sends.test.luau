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

for _, target in { "bank:treasury", "bank:nothing" } do
    test(`a send to {target} that fails is listed if the sender that wanted its reply has gone`, function()
        sim.deploy("courier", [[return {
            run = function(_, event)
                world.send(event.args, "pay", 5, { reply = "_heard" })
                world.after(0, "_leave")
            end,
            _leave = function() world.destroy() end,
            _heard = function() end,
            pay = function(self, event)
                if not self.state.is_open then error({ code = "conflict", message = "not yet" }) end
                self.state.paid = event.args
            end,
        }]])
        sim.spawn("arena:courier", { script = "courier" })
        sim.spawn("bank:treasury", { script = "courier" })
        sim.send("arena:courier", "run", { args = target })
        sim.advance(5000)
        expect(#sim.failed("arena:courier"), 1)
        sim.spawn("bank:nothing", { script = "courier" })
        sim.write(target, { set = { is_open = true } })
        sim.retry_failed("arena:courier")
        sim.advance(5000)
        expect(sim.get(target).state.paid, 5)
    end)
end

test("a send whose reply is due as its sender goes is listed", require("./known_bug")(3701, "expected 1, got 0", function()
    sim.deploy("courier", [[return {
        run = function()
            world.send("bank:nothing", "pay", 5, { reply = "_heard" })
            world.sleep(500, { hold = true })
            world.destroy()
        end,
        _heard = function() end,
    }]])
    sim.spawn("arena:courier", { script = "courier" })
    sim.send("arena:courier", "run")
    sim.spawn("arena:courier")
    expect(#sim.failed("arena:courier"), 1)
end))
