-- Bug 140, by an independent review: a callee's gift races rivals that count, spend and destroy.

local race = require("./serial-oracle")

local GIFTS = { "gift", "gift_twice", "late_gift", "forked_gift", "hidden_gift", "gift_via", "gift_and_fail" }
local RIVALS = [[
    function it.audit(self) return { self.state.gold, (world.count(self.id, "sword")) } end
    function it.grab(_, event) return (pcall(world.trade, { with = event.avatar, give = { sword = 1 } })) end
    function it.close(self) self.state.stock = 0; return world.items(self.id).sword or 0 end
    local function order(event, name)
        event.args.verb = "trade"
        return (pcall(world.call, event.args.peer, name, event.args))
    end
]]

for _, gift in GIFTS do
    race(`pay and order by {gift}`, RIVALS .. `function it.go(self, event) self.state.gold -= 1; return order(event, "{gift}") end`, {
        "go",
        "audit",
        "grab",
    })
    race(`check and order by {gift}`, RIVALS .. `function it.go(self, event) return self.state.stock > 0 and order(event, "{gift}") end`, {
        "go",
        "close",
        "go",
    })
end

for name, body in {
    ["order and pass on"] = 'order(event, "gift"); return it.grab(self, event)',
    ["order two, and pass them on in a loop"] = [[
        order(event, "gift_twice")
        local given = 0
        while it.grab(self, event) do given += 1 end
        return given]],
    ["order in two branches"] = [[
        self.state.gold -= 2
        world.all({ function() order(event, "gift") end, function() order(event, "late_gift") end })]],
    ["order under a key"] = 'self.state.gold -= 1; world.call(event.args.peer, "gift", nil, { key = event.avatar })',
    ["order after a trade"] = [[
        world.trade({ with = event.avatar, take = { coins = 10 } })
        self.state.gold += 1
        return world.call(event.args.peer, "gift")]],
    ["order from a call back"] = [[
        self.state.gold -= 1
        world.call(event.args.peer, "back", { name = "inner", peer = event.args.far })
        return it.audit(self)]],
    ["order only if a trade fails"] = "return it.grab(self, event) or (order(event, \"gift\") and it.grab(self, event))",
    ["note an order in a store"] = [[
        local book = world.store("book")
        book:set("orders", (book:get("orders") or 0) + 1)
        order(event, "gift")
        return { book:get("orders"), (world.count(event.args.me, "sword")) }]],
} do
    local handlers = `{RIVALS} function it.inner(_, event) order(event, "gift") end\nfunction it.go(self, event) {body} end`
    race(name, handlers, { "go", "grab", "audit" })
    race(`{name}, twice`, handlers, { "go", "go", "grab" })
end
