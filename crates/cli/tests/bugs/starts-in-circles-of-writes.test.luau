-- A start runs inside a call or write that waits for it, so a write in such a circle goes in as a call back does.

test("two upgrades that add to each other both end", function()
    local source = [[return { state_version = %d, look = function() end,
        _upgrade = function(self) self.state.links += 1; world.write(self.state.peer, { add = { links = 1 } }) end }]]
    sim.deploy("portal", string.format(source, 1))
    local peers = { ["east:portal"] = "west:portal", ["west:portal"] = "east:portal" }
    for id, peer in peers do
        sim.spawn(id, { script = "portal", state = { peer = peer, links = 0 } })
    end
    sim.deploy("portal", string.format(source, 2))
    sim.slow("east:portal", 40)
    for _, look in { sim.start("east:portal", "look"), sim.start("west:portal", "look") } do
        sim.wait(look)
    end
    expect({ sim.get("east:portal").state.links, sim.get("west:portal").state.links }, { 2, 2 })
end)

test("a child's _init may add to its parent, whose own _init waits for the child", function()
    sim.deploy("flower", [[return { water = function() end,
        _init = function(self) self.state.height = 0; world.write("park:garden", { add = { flowers = 1 } }) end }]])
    sim.deploy("garden", [[return { look = function(self) return self.state.flowers end,
        _init = function(self)
            self.state.flowers = 0
            for at = 1, 3 do world.call(world.spawn({ name = `flower{at}`, script = "flower" }), "water") end
        end }]])
    sim.spawn("park:garden", { script = "garden" })
    expect(sim.send("park:garden", "look"), 3)
end)

test("an upgrade's call back passes the write that waits for that upgrade", function()
    local ledger = [[return { state_version = %d, look = function() end,
        _upgrade = function(self) self.state.sales *= 100; world.call("a:shop", "register") end }]]
    sim.deploy("ledger", string.format(ledger, 1))
    sim.deploy("shop", [[return {
        register = function(self, event) self.state.n += 1; world.call(event.from, "look") end,
        buy = function(self)
            self.state.n += 1
            world.sleep(600, { hold = true })
            for _ = 1, 2 do world.write("b:ledger", { add = { sales = 1 } }) end
        end }]])
    sim.spawn("a:shop", { script = "shop", state = { n = 0 } })
    sim.spawn("b:ledger", { script = "ledger", state = { sales = 1 } })
    sim.deploy("ledger", string.format(ledger, 2))
    local sale = sim.start("a:shop", "buy")
    sim.advance(250)
    sim.send("b:ledger", "look")
    sim.wait(sale)
    expect({ sim.get("a:shop").state.n, sim.get("b:ledger").state.sales }, { 2, 102 })
end)

test("a call back that came between two tries of a start's keyed call goes in with the second", function()
    sim.deploy("hall", [[return { register = function(_, event) world.sleep(500); world.call(event.from, "look") end }]])
    sim.deploy("stall", [[return { look = function() end, _init = function()
        while not pcall(world.call, "b:hall", "register", nil, { key = "k", timeout_ms = 200 }) do world.sleep(1000) end
    end }]])
    sim.spawn("b:hall", { script = "hall" })
    sim.spawn("a:stall", { script = "stall" })
    sim.send("a:stall", "look")
end)

test("a script's write does not wait for ever behind a start that keeps failing", function()
    sim.deploy("gate", [[return { visit = function() world.write("b:counter", { add = { n = 1 } }, { timeout_ms = 9000 }) end }]])
    sim.deploy("counter", [[return { _init = function(self) self.state.n = 0; world.sleep(1, { hold = true }); error("typo") end }]])
    sim.spawn("a:gate", { script = "gate" })
    sim.spawn("b:counter", { script = "counter" })
    expect(expect_error("conflict", sim.send, "a:gate", "visit").had_effect, nil)
    expect(sim.get("b:counter").state.n, 0)
end)

test("it has all its time behind a start that sits out an outage", function()
    sim.deploy("counter", [[return { _init = function(self) self.state.n = 0; world.write("c:book", { add = { n = 1 } }) end }]])
    sim.deploy("gate", [[return { visit = function() world.write("b:counter", { add = { n = 1 } }, { timeout_ms = 60000 }) end }]])
    sim.spawn("a:gate", { script = "gate" })
    sim.spawn("c:book")
    sim.cut("c:book")
    sim.spawn("b:counter", { script = "counter" })
    sim.start("a:gate", "visit")
    sim.advance(12000)
    sim.heal()
    sim.advance(15000)
    expect(sim.get("b:counter").state.n, 1)
end)
