-- A shop waits for a slow smith, who needs nothing of it. A call from that smith runs out of patience meanwhile.

local SOURCE = [[return {
    order = function(self, event)
        self.state.orders += 1
        world.call("town:smith", event.args)
    end,
    forge = function(_, event)
        world.sleep(800)
        world.trade({ with = event.from, give = { sword = 1 } })
    end,
    decline = function(_, event)
        world.sleep(800)
        world.call(event.from, "cancel")
    end,
    cancel = function(self) self.state.orders -= 1 end,
    inspect = function(self, event)
        self.state.visits += 1
        local ok, seen = pcall(world.call, event.args, "relay")
        self.state.visits += 1
        return if ok then seen else seen.code
    end,
    relay = function() return world.call("town:shop", "audit", nil, { timeout_ms = 400 }) end,
    audit = function(self) return self.state.orders - world.count(self.id, "sword") end }]]

-- Gives what the audit said, once the order has ended.
local function audit_an_order(by_way_of: string, work: string): any
    sim.deploy("shop", SOURCE)
    sim.spawn("town:shop", { script = "shop", state = { orders = 0 } })
    sim.spawn("town:smith", { script = "shop", items = { sword = 1 } })
    sim.spawn("town:clerk", { script = "shop" })
    sim.spawn("town:mayor", { script = "shop", state = { visits = 0 } })
    local order = sim.start("town:shop", "order", { args = work })
    sim.advance(100)
    local seen = sim.wait(sim.start("town:mayor", "inspect", { args = by_way_of }))
    sim.wait(order)
    return seen
end

test("a call from another object waits until its timeout", function()
    assert(audit_an_order("town:clerk", "forge") == "timeout", "it was let in, or taken for a circle")
end)

test("a call from another object leaves a call back alone", function()
    assert(audit_an_order("town:clerk", "decline") == "timeout", "it was let in, or taken for a circle")
end)

test("a call from the callee sees no order without its sword", function()
    assert(audit_an_order("town:smith", "forge") ~= 1, "the audit saw an order alone")
end)

test("a call from the callee gets no call back refused", function()
    audit_an_order("town:smith", "decline")
end)

test("nor is a call from the callee let in because a start waits for it", function()
    sim.deploy("shop", SOURCE)
    sim.deploy("inspector", [[return {
        _init = function(self) self.state.seen = select(2, pcall(world.call, "town:smith", "relay")) == 1 end }]])
    sim.spawn("town:shop", { script = "shop", state = { orders = 0 } })
    sim.spawn("town:smith", { script = "shop", items = { sword = 1 } })
    local order = sim.start("town:shop", "order", { args = "forge" })
    sim.advance(100)
    sim.spawn("town:inspector", { script = "inspector" })
    sim.wait(order)
    sim.advance(1000)
    assert(sim.get("town:inspector").state.seen == false, "the audit saw an order alone")
end)

for _, how in { 'world.call(self.state.parent, "register")', 'world.call(self.id, "join")' } do
    for _, waits in { 0, 3 } do
        test(`a start that does {how} is let in by a parent that calls it after {waits} other calls`, function()
            sim.slow("far:clerk", 20)
            sim.deploy("child", string.format([[return {
                _init = function(self) %s end,
                join = function(self) world.call(self.state.parent, "register") end,
                hello = function(self) world.write("far:clerk", { add = { n = 1 } }) end }]], how))
            sim.deploy("parent", [[return {
                make = function(self, event)
                    self.state.made += 1
                    local child = world.spawn({ name = "kid", script = "child", state = { parent = self.id } })
                    for _ = 1, event.args do
                        world.call("far:clerk", "register")
                    end
                    world.call(child, "hello")
                end,
                register = function(self) self.state.made += 1 end }]])
            sim.spawn("far:clerk", { script = "parent", state = { made = 0, n = 0 } })
            sim.spawn("home:parent", { script = "parent", state = { made = 0 } })
            sim.send("home:parent", "make", { args = waits })
            expect(sim.get("home:parent").state.made, 2)
        end)
    end
end
