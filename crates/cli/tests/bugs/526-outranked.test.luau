-- A shop calls a bank whose own, unrelated call is slow. A leaf passes that. Any other callee's caller knocks, and waits for the gate.

local SOURCE = [[return {
    order = function(self, event) self.state.orders += 1; return world.call("far:bank", event.args, nil, { timeout_ms = 20000 }) end,
    stamp = function() return "paid" end,
    pay = function(_, event) if event.args then world.trade({ with = event.from, give = { gem = 1 } }) end return "paid" end,
    audit = function(self)
        self.state.audit = "begun"
        world.call("town:clerk", "check", nil, { timeout_ms = 20000 })
        self.state.audit = "done"
    end,
    report = function(self) self.state.reports = true; world.call("town:clerk", "check", nil, { timeout_ms = 20000 }) end,
    check = function(_, event) if event.args then world.call(event.from, "pay") end world.sleep(7000) end }]]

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

for _, at_bank in { { "audit" }, { "audit", "report" } } do
    local rivals = table.concat(at_bank, " and ")
    test(`a call to a leaf is not delayed by {rivals}`, function()
        local took = time_of_order("stamp", at_bank)
        assert(took < 120, `it took {took} ms`)
    end)

    test(`one that may trade is served as soon as the bank is free of {rivals}`, function()
        local took = time_of_order("pay", at_bank)
        assert(took < 7000 * #at_bank, `it took {took} ms`)
    end)
end
