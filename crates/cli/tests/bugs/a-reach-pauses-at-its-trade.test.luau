-- A later handler's turn pauses at its trade, and an earlier handler goes on meanwhile.


local SHOP = [[
local shop = {}
function shop.buy(self)
    world.write("db:book", { add = { n = 1 } })
    local has_seen_offer = world.offer("ada") ~= nil
    local has_sold = pcall(world.trade, { with = "ada", give = { apples = 1 }, take = { coins = 2 } })
    self.state.price = 7
    return { has_seen_offer, has_sold, world.offer("ada") ~= nil }
end
function shop.report()
    world.write("db:book", { add = { n = 1 } })
    world.write("far:book", { add = { n = 1 } })
    local now = world.now()
    world.write("db:price", { add = { n = 1 } })
    return now
end
function shop.give()
    world.write("db:book", { add = { n = 1 } })
    local now = world.now()
    world.trade({ with = "ada", give = { apples = 1 } })
    return now
end
function shop.give_by_time()
    world.write("db:book", { add = { n = 1 } })
    world.trade({ with = "ada", give = { pears = 1 + world.now() % 1000 } })
end
function shop.give_by_price(self)
    world.write("db:book", { add = { n = 1 } })
    world.trade({ with = "ada", give = { pears = self.state.price } })
end
function shop.raise(self) self.state.price += 1 end
return shop
]]

local function open(slow_ms: number)
    sim.deploy("shop", SHOP)
    sim.spawn("hall:shop", { script = "shop", items = { apples = 5, pears = 1000 }, state = { price = 7 } })
    sim.spawn("db:book")
    sim.spawn("far:book")
    sim.spawn("db:price")
    sim.spawn("ada", { items = { coins = 50 } })
    sim.slow("ada", slow_ms)
end

for _, slow_ms in { 50, 400 } do
    test(`it does not see an offer that the earlier one uses up, with {slow_ms} ms to the buyer`, function()
        open(slow_ms)
        local offer = { give = { coins = 3 }, lasts_ms = 600_000 }
        local first = sim.start("hall:shop", "buy", { avatar = "ada", offer = offer })
        sim.advance(20)
        local second = sim.start("hall:shop", "buy")
        expect(sim.wait(first), { true, true, false })
        expect(sim.wait(second), { false, false, false })
    end)
end

for _, slow_ms in { 150, 400 } do
    test(`its time is not before the earlier one's, with {slow_ms} ms to the buyer`, function()
        open(slow_ms)
        sim.slow("far:book", 100)
        local first = sim.start("hall:shop", "report")
        sim.advance(20)
        local second = sim.start("hall:shop", "give")
        local earlier, later = sim.wait(first), sim.wait(second)
        assert(earlier <= later, `the times are {earlier} and {later}`)
    end)
end

-- The price rises every 30 ms for two seconds, while the handler trades.
local function trade_on_a_busy_shop(name: string)
    open(60)
    sim.start("hall:shop", name)
    for _ = 1, 66 do
        sim.start("hall:shop", "raise")
        sim.advance(30)
    end
    assert(sim.get("hall:shop").items.pears ~= 1000, "the trade still waits")
end

test("terms that follow the time do not keep it waiting on a busy object", function()
    trade_on_a_busy_shop("give_by_time")
end)

test("nor do terms that follow a field which keeps changing", function()
    trade_on_a_busy_shop("give_by_price")
end)
