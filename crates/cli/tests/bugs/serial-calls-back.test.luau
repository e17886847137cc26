-- Bugs 19 to 25, by an independent review: records that calls back make, and checks of items.
local race = require("./serial-oracle")

local TAKE = "function it.take(self, event) self.state.stock -= 1; self.state.last = event.args.n end\n"

local WAYS = "via back late_back hidden_back guarded_back forked_back routed_back bound_back listed_back callable_back"
    .. " thrown_back paying_back"
for way in string.gmatch(WAYS, "%S+") do
    local call = `world.call(event.args.peer, "{way}", \{ name = "take", verb = "call", route = "back", n = event.args.n, far = event.args.far })`
    race(
        `a check whose record comes by {way}`,
        `{TAKE} function it.go(self, event) if self.state.stock > 0 then {call} end end`
    )
    race(
        `a count and a check whose record comes by {way}`,
        TAKE
            .. [[function it.go(self, event)
            self.state.visits = (self.state.visits or 0) + 1
            if self.state.stock == 0 then return self.state.visits end
        ]]
            .. `{call} end`
    )
end

race(
    "a check whose record is the callee's write",
    [[function it.go(self, event)
        if self.state.owner then return "taken" end
        world.call(event.args.peer, "write_back", event.args)
    end]]
)

race(
    "a check whose record is the callee's addition",
    [[function it.go(self, event) return self.state.stock > 0 and world.call(event.args.peer, "add_back") end]]
)

race(
    "a check that a call back makes, and a record by its caller",
    [[function it.is_free(self) return self.state.owner == nil end
    function it.go(self, event)
        local is_free = world.call(event.args.peer, "back", { name = "is_free" })
        if is_free then self.state.owner = event.args.n end
        return is_free
    end]]
)

race(
    "a check and a record that two calls back make",
    TAKE
        .. [[function it.has(self) return self.state.stock > 0 end
    function it.go(_, event)
        if not world.call(event.args.peer, "back", { name = "has" }) then return "none" end
        world.call(event.args.far, "back", { name = "take", n = event.args.n })
    end]]
)

race(
    "a call back that waits itself",
    [[function it.take(self, event)
        if self.state.stock == 0 then return "none" end
        world.call(event.args.far, "slow_price")
        self.state.stock -= 1
        return self.state.stock
    end
    function it.go(_, event) return world.call(event.args.peer, "back", { name = "take", far = event.args.far }) end]],
    { "go", "take", "go" }
)

race(
    "a change, and a call back that reads it",
    [[function it.whose(self) return self.state.turn end
    function it.go(self, event)
        self.state.turn = event.args.n
        return world.call(event.args.peer, "late_back", { name = "whose" })
    end
    function it.barge(self, event) self.state.turn = event.args.n end]],
    { "go", "barge", "go" }
)

race(
    "a call to itself by an id from its state",
    TAKE
        .. [[function it.go(self, event)
        if self.state.stock > 0 then world.call(self.state.me, "take", event.args) end
    end]]
)

race(
    "a call back under a key",
    TAKE
        .. [[function it.go(self, event)
        if self.state.stock == 0 then return "none" end
        world.call(event.args.peer, "back", { name = "take", n = event.args.n }, { key = `try{event.args.n}` })
    end]]
)

race(
    "calls back from two branches",
    TAKE
        .. [[function it.go(self, event)
        if self.state.stock < 2 then return "none" end
        local function through(id) return function() world.call(id, "back", { name = "take", n = event.args.n }) end end
        world.all({ through(event.args.peer), through(event.args.far) })
    end]]
)

for _, way in { "gift", "gift_via" } do
    race(
        `a count of its own item, which then comes by {way}`,
        `function it.go(self, event) if world.count(self.id, "sword") == 0 then world.call(event.args.peer, "{way}", event.args) end end`
    )
end

race(
    "a list of its items, and a purchase by offer",
    [[function it.go(self, event)
        if world.items(self.id).sword then return "armed" end
        world.call(event.args.peer, "sell", nil, { offer = { give = { coins = 10 }, want = { sword = 1 } } })
    end]]
)

race(
    "a failed trade as the check of an item that a callee gives",
    [[function it.go(_, event)
        if pcall(world.trade, { with = event.avatar, give = { sword = 1 } }) then return "had one" end
        world.call(event.args.peer, "gift")
    end]]
)

race(
    "a payment, a call, and the goods",
    [[function it.go(self, event)
        if world.count(self.id, "apple") == 0 then return "none" end
        world.trade({ with = event.avatar, take = { coins = 10 } })
        world.call(event.args.peer, "tally")
        world.trade({ with = event.avatar, give = { apple = 1 } })
    end]]
)

race(
    "a deposit that is given back, and a rival that empties the till",
    [[function it.go(_, event)
        world.trade({ with = event.avatar, take = { coins = 10 } })
        world.call(event.args.peer, "slow_price")
        world.trade({ with = event.avatar, give = { coins = 10 } })
    end
    function it.empty(self, event)
        local coins = world.count(self.id, "coins")
        world.trade({ with = event.avatar, give = { coins = coins } })
        return coins
    end]],
    { "go", "empty", "go" }
)

race(
    "two trades in opposite orders",
    [[function it.go(_, event)
        local goods = { { apple = 2 }, { coins = 20 } }
        world.trade({ with = event.avatar, give = goods[event.args.n % 2 + 1] })
        world.trade({ with = event.avatar, give = goods[2 - event.args.n % 2] })
    end]]
)

race(
    "a spawn whose name was counted before a call",
    [[function it.go(self, event)
        local name = `{string.sub(self.id, 6)}-child{self.state.stock}`
        world.call(event.args.peer, "price")
        world.spawn({ name = name })
        self.state.stock += 1
        return string.sub(name, -1)
    end]]
)

race(
    "two calls, and a rival that destroys the object",
    [[function it.go(_, event)
        world.call(event.args.peer, "tally")
        world.call(event.args.peer, "tally")
        return "both"
    end
    function it.scrap(self, event)
        world.trade({ with = event.avatar, give = world.items(self.id) })
        world.destroy()
    end]],
    { "go", "scrap", "go" }
)

race(
    "a count, a call that fails, and a rival that reads the count",
    [[function it.go(self, event)
        self.state.gold += 1
        return world.call(event.args.peer, if event.args.n == 1 then "refuse" else "price")
    end
    function it.peek(self) return self.state.gold end]],
    { "go", "peek", "go" }
)

race(
    "a call that gives an item, and a count of it afterwards",
    [[function it.go(self, event)
        self.state.stock += 1
        world.call(event.args.peer, "gift")
        return self.state.stock - world.count(self.id, "sword")
    end]]
)
