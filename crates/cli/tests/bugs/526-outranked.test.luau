-- A shop calls a bank whose own, unrelated call is slow. There is no circle, so the shop must not wait for long.

local SOURCE = [[return {
    order = function(self) self.state.orders += 1; return world.call("far:bank", "pay", nil, { timeout_ms = 10000 }) end,
    pay = function(_, event) if event.args then world.trade({ with = event.from, give = { gem = 1 } }) end return "paid" end,
    audit = function(self)
        self.state.audit = "begun"
        world.call("town:clerk", "check", nil, { timeout_ms = 20000 })
        self.state.audit = "done"
    end,
    report = function(self) self.state.reports = true; world.call("town:clerk", "check", nil, { timeout_ms = 20000 }) end,
    check = function(_, event) if event.args then world.call(event.from, "pay") end world.sleep(7000) end }]]

local function time_of_order(at_bank: { string }): number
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
    expect(sim.send("near:shop", "order"), "paid")
    return sim.now() - began
end

test("a call that began long ago does not delay it", function()
    expect(time_of_order({ "audit" }) < 120, true)
end)

test("a caller that waits in the bank's line delays it only by some round trips", function()
    expect(time_of_order({ "audit", "report" }) < 600, true)
end)
