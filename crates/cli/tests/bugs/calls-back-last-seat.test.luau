-- A shop checks its stock, and a call back lowers it. Ten buyers come for one seat.

local SHOP = [[
local shop = {}

function shop.buy(self)
    if self.state.stock < 1 then
        return "sold out"
    end
    world.call("b:bank", "charge")
    return "yours"
end

function shop.buy_and_greet(self)
    if self.state.stock < 1 then
        return "sold out"
    end
    world.call("b:bank", "charge")
    return self.state.greeting
end

function shop.charge(_, event)
    world.call(event.from, "confirm")
end

function shop.confirm(self)
    self.state.stock -= 1
end

return shop
]]

local function stock_after(handler)
    sim.deploy("shop", SHOP)
    sim.spawn("a:shop", { script = "shop", state = { stock = 1, greeting = "yours" } })
    sim.spawn("b:bank", { script = "shop" })
    local pending = {}
    for buyer = 1, 10 do
        pending[buyer] = sim.start("a:shop", handler)
    end
    for _, sent in pending do
        pcall(sim.wait, sent)
    end
    return sim.get("a:shop").state.stock
end

test("control: the caller reads another field after its call", function()
    expect(stock_after("buy_and_greet"), 0)
end)

test("a call back runs inside a caller that only returns after its call", function()
    expect(stock_after("buy"), 0)
end)
