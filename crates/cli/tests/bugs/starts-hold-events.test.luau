-- What an event or a call is told while its object's `_init` or `_upgrade` has yet to succeed.

local BANK = 'local bank = {} function bank.audit(self) self.state.audits = 1; world.call("clerk", "slow") end\n'
local CLERK = [[
    local clerk = {}
    function clerk.slow() world.sleep(700) end
    function clerk.pay(self) self.state.paid = 10; world.call("bank", "credit") end
    function clerk.enrol(self)
        world.write(self.id, { add = { seen = 1 } })
        error({ code = "overloaded", message = "the hall is full" })
    end
    return clerk
]]

test("a call to a handler that only the new code has waits for the upgrade", function()
    sim.deploy("clerk", CLERK)
    sim.deploy("bank", BANK .. "return bank")
    sim.spawn("clerk", { script = "clerk" })
    sim.spawn("shop", { script = "clerk" })
    sim.spawn("bank", { script = "bank" })
    local audit = sim.start("bank", "audit")
    sim.advance(50)
    sim.deploy("bank", BANK .. [[
        bank.state_version = 2
        function bank._upgrade() end
        function bank.credit(self) self.state.credit = 10 end
        return bank
    ]])
    sim.advance(100)
    sim.send("shop", "pay")
    sim.wait(audit)
    expect(sim.get("bank").state, { audits = 1, credit = 10 })
end)

test("an event that never ran is not told that it had an effect", function()
    sim.deploy("clerk", CLERK)
    sim.deploy("shop", 'return { _init = function() world.call("clerk", "enrol") end, buy = function() end }')
    sim.spawn("clerk", { script = "clerk" })
    sim.spawn("shop", { script = "shop" })
    expect_error("refused", sim.send, "shop", "buy")
end)
