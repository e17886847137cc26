-- A call back that outlasts its call does not run between its caller's later check and record.

local SHOP = [[
local shop = {}

function shop.buy(self, event)
    pcall(world.call, "b:agent", "relay", self.id, { timeout_ms = event.args })
    if self.state.stock < 1 then
        return "sold out"
    end
    world.call("d:bank", "agree")
    self.state.stock -= 1
    return "sold"
end

function shop.book(self)
    world.call("c:hall", "agree")
    if self.state.stock >= 1 then
        self.state.stock -= 1
    end
end

function shop.relay(_, event)
    return world.call(event.args, "book")
end

function shop.agree() end

return shop
]]

local function stock_after(timeout_ms)
    sim.deploy("shop", SHOP)
    for _, id in { "a:shop", "b:agent", "c:hall", "d:bank" } do
        sim.spawn(id, { script = "shop", state = { stock = 1 } })
        sim.send(id, "agree")
    end
    sim.slow("c:hall", 300)
    sim.slow("d:bank", 600)
    sim.send("a:shop", "buy", { args = timeout_ms })
    sim.advance(3000)
    return sim.get("a:shop").state.stock
end

test("control: with time for the call back, one seat is sold", function()
    expect(stock_after(2000), 0)
end)

test("a call back that outlasts its call does not get between its caller's check and record", function()
    expect(stock_after(100), 0)
end)
