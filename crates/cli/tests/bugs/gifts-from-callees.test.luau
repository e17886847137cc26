-- An item that a callee gives its caller is the caller's use, so no rival gets in between.

local SMITH = [[
local smith = {}
function smith.forge(_, event) world.trade({ with = event.from, give = { sword = 1 } }) end
function smith.order_in(_, event) world.call("town:helper", "deliver", event.from) end
function smith.deliver(_, event) world.trade({ with = event.args, give = { sword = 1 } }) end
return smith
]]

local ORDERS = {
    ["checks that it is open"] = "if self.state.is_closed then return end; CALL",
    ["counts an order"] = "self.state.orders += 1; CALL",
    ["trades the sword on"] = 'CALL; world.read("town:smith", { fresh = true }); world.trade({ with = "hall:buyer", give = { sword = 1 } })',
}

local SHOP = [[
local shop = {}
function shop.order(self) %s; return "ordered" end
function shop.close(self)
    self.state.is_closed = true
    return { orders = self.state.orders, swords = (world.count(self.id, "sword")) }
end
function shop.grab() return (pcall(world.trade, { with = "hall:rival", give = { sword = 1 } })) end
function shop.sell() world.trade({ with = "hall:buyer", give = { apple = 1 } }) end
return shop
]]

local function open_shop(order: string, handler: string)
    sim.slow("town:smith", 100)
    sim.deploy("smith", SMITH)
    sim.deploy("shop", string.format(SHOP, (string.gsub(order, "CALL", `world.call("town:smith", "{handler}")`))))
    for _, id in { "town:smith", "town:helper" } do
        sim.spawn(id, { script = "smith", items = { sword = 1 } })
    end
    sim.spawn("hall:shop", { script = "shop", state = { orders = 0 }, items = { apple = 1 } })
    sim.spawn("hall:buyer")
    sim.spawn("hall:rival")
end

local function swords(id: string): number
    return sim.get(id).items.sword or 0
end

for style, order in ORDERS do
    for _, handler in { "forge", "order_in" } do
        for ms = 25, 525, 50 do
            test(`a shop that {style} and calls {handler} has no rival in between at {ms} ms`, function()
                open_shop(order, handler)
                local pending = sim.start("hall:shop", "order")
                sim.advance(ms)
                local seen = sim.send("hall:shop", if style == "trades the sword on" then "grab" else "close")
                local answer = sim.wait(pending)
                sim.advance(1000)
                if style == "trades the sword on" then
                    expect({ seen, swords("hall:buyer") }, { false, 1 })
                elseif style == "counts an order" then
                    expect(seen.swords, seen.orders)
                else
                    expect(seen.swords, if answer then 1 else 0)
                end
            end)
        end
    end
end

for ms = 150, 450, 50 do
    test(`the sword stays the caller's through a crash at {ms} ms`, function()
        open_shop(ORDERS["trades the sword on"], "forge")
        local pending = sim.start("hall:shop", "order")
        sim.advance(ms)
        sim.crash("hall:shop")
        for _ = 1, 30 do
            expect(sim.send("hall:shop", "grab"), false)
            sim.advance(25)
        end
        expect(sim.wait(pending), "ordered")
    end)
end

test("a sale of other goods waits for the smith only until he is overdue", function()
    open_shop(ORDERS["counts an order"], "forge")
    sim.cut("town:smith")
    sim.start("hall:shop", "order", { avatar = "ada" })
    local began = sim.now()
    sim.send("hall:shop", "sell", { avatar = "bo" })
    assert(sim.now() - began < 270, `it waited {sim.now() - began} ms`)
end)
