-- A shop calls a bank whose own, unrelated call is slow. A leaf passes the bank's holder. Any other callee is knocked for, and
-- that waits for the holder.

local SOURCE = [[return {
    order = function(self, event) self.state.orders += 1; return world.call("far:bank", event.args, nil, { timeout_ms = 20000 }) end,
    quote = function() return "paid" end,
    pay = function(_, event) if event.args then world.trade({ with = event.from, give = { gem = 1 } }) end return "paid" end,
    audit = function(self)
        self.state.audit = "begun"
        world.call("town:clerk", "check", nil, { timeout_ms = 20000 })
        self.state.audit = "done"
    end,
    report = function(self) self.state.reports = true; world.call("town:clerk", "check", nil, { timeout_ms = 20000 }) end,
    check = function(_, event) if event.args then world.call(event.from, "pay") end world.sleep(1500) end }]]

local function time_of_order(callee: string, at_bank: { string }): number
    sim.slow("far:bank", 40)
    sim.deploy("it", SOURCE)
    for _, id in { "near:shop", "far:bank", "town:clerk" } do
        sim.spawn(id, { script = "it", state = { orders = 0 } })
    end
    for _, name in at_bank do
        sim.start("far:bank", name)
    end
    sim.advance(500)
    local began = sim.now()
    expect(sim.send("near:shop", "order", { args = callee }), "paid")
    return sim.now() - began
end

test("a call that began long ago does not delay it", function()
    expect(time_of_order("quote", { "audit" }) < 120, true)
end)

test("a caller that waits in the bank's line delays it only by some round trips", function()
    expect(time_of_order("quote", { "audit", "report" }) < 600, true)
end)

test("a callee that may call back is called as soon as the bank is free", function()
    local ms = time_of_order("pay", { "audit" })
    assert(ms < 1500, `it took {ms} ms`)
end)
