-- A deposit stays for its refund, though an outer caller has given up.

local SHOP = [[
local shop = {}

function shop.visit(self, event)
    pcall(world.call, self.id, "deposit", nil, { timeout_ms = event.args })
    self.state.visits += 1
end

function shop.deposit(self)
    world.call("b:buyer", "pay", self.id)
    world.call("c:hall", "agree")
    local ok, problem = pcall(world.trade, { with = "b:buyer", give = { coins = 5 } })
    self.state.refund = if ok then "made" else problem.code
end

function shop.pay(_, event)
    world.call(event.args, "take", nil, { offer = { give = { coins = 5 } } })
end

function shop.take(_, event)
    world.trade({ with = event.from, take = { coins = 5 } })
end

function shop.cash_out()
    local ok, problem = pcall(world.trade, { with = "d:owner", give = { coins = 5 } })
    return if ok then "paid" else problem.code
end

function shop.agree() end

return shop
]]

local function play(timeout_ms)
    sim.deploy("shop", SHOP)
    for _, id in { "a:shop", "b:buyer", "c:hall", "d:owner" } do
        local items = if id == "b:buyer" then { coins = 5 } else nil
        sim.spawn(id, { script = "shop", state = { visits = 0 }, items = items })
        sim.send(id, "agree")
    end
    sim.slow("c:hall", 800)
    local visit = sim.start("a:shop", "visit", { args = timeout_ms })
    sim.advance(400)
    local cash_out = sim.send("a:shop", "cash_out")
    sim.wait(visit)
    sim.advance(3000)
    return { cash_out = cash_out, refund = sim.get("a:shop").state.refund }
end

test("control: while the outer caller waits, the deposit is kept for its refund", function()
    expect(play(2000), { cash_out = "insufficient", refund = "made" })
end)

test("a deposit is kept for its refund when the outer caller has given up", function()
    expect(play(200), { cash_out = "insufficient", refund = "made" })
end)
