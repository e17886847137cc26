-- Bug 140: an item that a callee gives its caller is not counted as the caller's use, so rivals get in between.
local known_bug = require("./known_bug")

local function race(handlers: string): (any, any)
    sim.slow("town:smith", 200)
    sim.deploy("smith", "return { forge = function(_, event) world.trade({ with = event.from, give = { sword = 1 } }) end }")
    sim.deploy("shop", handlers)
    sim.spawn("town:smith", { script = "smith", items = { sword = 1 } })
    sim.spawn("hall:shop", { script = "shop" })
    local first = sim.start("hall:shop", "order")
    sim.advance(50)
    return first, sim.send("hall:shop", "close")
end

test(
    "an order that passed its check comes wholly before the rival that closes the shop",
    known_bug(140, "expected 1, got 0", function()
        local order, swords_at_closing = race([[return {
            order = function(self) if not self.state.is_closed then world.call("town:smith", "forge") end end,
            close = function(self) self.state.is_closed = true; return (world.count(self.id, "sword")) end,
        }]])
        sim.wait(order)
        sim.advance(1000)
        expect(swords_at_closing, sim.get("hall:shop").items.sword or 0)
    end)
)
