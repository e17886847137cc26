-- Bugs 19 to 25, by an independent review: a check and its record, in many styles, with a wait between them.
local race = require("./serial-oracle")

race(
    "an early return, a call and a flag",
    [[function it.go(self, event)
        if self.state.owner ~= nil then return false end
        world.call(event.args.peer, "price")
        self.state.owner = event.args.n
        return true
    end]]
)

race(
    "a local copy that is written back",
    [[function it.go(self, event)
        local gold = self.state.gold
        local price = world.call(self.state.peer, "slow_price")
        self.state.gold = gold + price * event.args.n
        return gold
    end]]
)

race(
    "an alias of the state, and a computed field",
    [[function it.go(self, event)
        local state, field = self.state, "sto" .. string.lower("CK")
        if state[field] < 1 then return "none" end
        world.write(event.args.peer, { add = { n = 1 } })
        state[field] -= 1
        return state[field]
    end]]
)

race(
    "a check of one field and a record in the other, by two handlers",
    [[function it.left(self, event)
        if not self.state.right then world.call(event.args.peer, "price"); self.state.left = true end
    end
    function it.right(self, event)
        if not self.state.left then world.call(event.args.far, "price"); self.state.right = true end
    end]],
    { "left", "right", "left" }
)

race(
    "a count of the state's keys",
    [[function it.go(self, event)
        local keys = 0
        for _ in self.state do keys += 1 end
        if keys > 7 then return "full" end
        world.call(event.args.peer, "tally")
        self.state[`guest{event.args.n}`] = keys
    end]]
)

race(
    "the version as a ticket",
    [[function it.go(self, event)
        local version = self.version
        world.call(event.args.peer, "price")
        local is_same = version == self.version
        self.state.last = event.args.n
        return is_same
    end]]
)

race(
    "the head of a queue",
    [[function it.go(self, event)
        local head = self.state.queue[1]
        if not head then return "empty" end
        world.call(event.args.peer, "tally", head)
        table.remove(self.state.queue, 1)
        return head
    end]]
)

race(
    "the first free seat",
    [[function it.go(self, event)
        for _, seat in { "front", "back" } do
            if not self.state.seats[seat] then
                world.trade({ with = event.avatar, take = { coins = world.call(event.args.peer, "price") } })
                self.state.seats[seat] = event.args.n
                return seat
            end
        end
        return "full"
    end]]
)

race(
    "a class with methods",
    [[local Till = {}
    Till.__index = Till
    function Till.new(state) return setmetatable({ state = state }, Till) end
    function Till:has() return self.state.stock > 0 end
    function Till:take() self.state.stock -= 1 end
    function it.go(self, event)
        local till = Till.new(self.state)
        if till:has() then world.call(event.args.peer, "tally"); till:take(); return "sold" end
    end]]
)

race(
    "a proxy whose metamethods reach the state",
    [[function it.go(self, event)
        local proxy = setmetatable({}, {
            __index = function(_, key) return self.state[key] end,
            __newindex = function(_, key, value) self.state[key] = value end,
        })
        if proxy.owner then return "taken" end
        world.call(event.args.peer, "price")
        proxy.owner = event.args.n
    end]]
)

race(
    "a record made by an operator's metamethod",
    [[function it.go(self, event)
        if self.state.owner then return "taken" end
        local seal = setmetatable({}, { __add = function(_, price) self.state.owner = event.args.n; return price end })
        return seal + world.call(event.args.peer, "price")
    end]]
)

race(
    "a record made while a result is turned into text",
    [[function it.go(self, event)
        if self.state.owner then return "taken" end
        local seal = setmetatable({}, { __tostring = function() self.state.owner = event.args.n; return "mine" end })
        world.call(event.args.peer, "price")
        return `{seal}`
    end]]
)

race(
    "a list of steps",
    [[local STEPS = {
        function(self) return self.state.stock > 0 end,
        function(_, event) return world.call(event.args.peer, "slow_price") end,
        function(self) self.state.stock -= 1; return true end,
    }
    function it.go(self, event)
        for number, step in STEPS do
            if not step(self, event) then return number end
        end
    end]]
)

race(
    "a wrapper that commits after any handler",
    [[local function once(body)
        return function(self, ...)
            if self.state.is_done then return "again" end
            local result = body(self, ...)
            self.state.is_done = true
            return result
        end
    end
    it.go = once(function(_, event) return world.call(event.args.peer, "price") end)]]
)

race(
    "a record in the branch for errors",
    [[function it.go(self, event)
        if self.state.stock == 0 then return "none" end
        if not pcall(world.call, event.args.peer, "refuse") then self.state.stock -= 1 end
        return self.state.stock
    end]]
)

race(
    "a debit that is refunded",
    [[function it.go(self, event)
        if self.state.gold < 10 then return "poor" end
        self.state.gold -= 10
        local worked = pcall(world.call, event.args.peer, if event.args.n == 1 then "refuse" else "tally")
        if not worked then self.state.gold += 10 end
        return worked
    end
    function it.peek(self) return self.state.gold end]],
    { "go", "peek", "go" }
)

race(
    "two fields that a reader must see agree",
    [[function it.go(self, event)
        self.state.left = event.args.n
        world.call(event.args.peer, "price")
        self.state.right = event.args.n
    end
    function it.peek(self) return { self.state.left or 0, self.state.right or 0 } end]],
    { "go", "peek", "go" }
)

race(
    "a blind write beside a check",
    [[function it.go(self, event)
        local before = self.state.gold
        world.call(event.args.peer, "price")
        return self.state.gold - before
    end
    function it.reset(self, event) self.state.gold = event.args.n end]],
    { "go", "reset", "reset" }
)

race(
    "a recursion that waits at each level",
    [[local function drain(self, event, left)
        if left == 0 or self.state.stock == 0 then return 0 end
        world.call(event.args.peer, "tally")
        self.state.stock -= 1
        return 1 + drain(self, event, left - 1)
    end
    function it.go(self, event) return drain(self, event, event.args.n) end]]
)

race(
    "branches that each check and record",
    [[function it.go(self, event)
        local function seat(name, id)
            return function()
                if self.state[name] then return false end
                world.call(id, "price")
                self.state[name] = event.args.n
                return true
            end
        end
        local first, second = if event.args.n == 2 then "b" else "a", if event.args.n == 2 then "a" else "b"
        return world.all({ seat(first, event.args.peer), seat(second, event.args.far) }, { hold = false })
    end]]
)

race(
    "a view of itself as the check",
    [[function it.go(self, event)
        if world.read(event.args.me).state.owner then return "taken" end
        world.call(event.args.peer, "price")
        self.state.owner = event.args.n
    end]]
)

race(
    "a write to itself as the record",
    [[function it.go(self, event)
        if self.state.stock < 1 then return "none" end
        world.call(event.args.peer, "price")
        world.write(event.args.me, { add = { stock = -1 } })
    end]]
)

race(
    "a fresh read between a write and the record",
    [[function it.go(self, event)
        if self.state.owner then return "taken" end
        world.write(event.args.peer, { add = { n = 1 } })
        world.read(event.args.far, { fresh = true })
        self.state.owner = event.args.n
    end]]
)

race(
    "a key of a store that all share",
    [[local book = world.store("book")
    function it.go(_, event)
        local next = (book:get("next") or 0) + 1
        world.call(event.args.peer, "price")
        book:set("next", next)
        return next
    end]]
)

race(
    "a store's count as a limit, with a key each",
    [[function it.go(_, event)
        local book = world.store("book")
        if book:count() >= 2 then return "full" end
        world.call(event.args.peer, "price")
        book:set(tostring(event.args.n), true)
    end]]
)

race(
    "a key that is read, and another that is set",
    [[local book = world.store("book")
    function it.go(_, event)
        local mine, theirs = `k{event.args.n}`, `k{event.args.n % 3 + 1}`
        if book:get(theirs) then return "second" end
        world.call(event.args.peer, "price")
        book:set(mine, true)
    end]]
)

race(
    "a key that comes from the call",
    [[local book = world.store("book")
    function it.go(_, event)
        local is_new = book:get(`own{event.args.n}`) == nil and book:get("10") == nil
        local key = tostring(world.call(event.args.peer, "price"))
        if is_new then book:set(key, event.args.n) end
        return is_new
    end]]
)

race(
    "the best score so far",
    [[local book = world.store("book")
    function it.go(_, event)
        local best = book:top(1)[1]
        world.call(event.args.peer, "price")
        book:set(`p{event.args.n}`, (if best then best.value else 0) + 1)
    end]]
)

race(
    "a page of a store, and a rival that ends in one turn",
    [[local book = world.store("book")
    function it.go(self, event)
        local before = #book:page({})
        world.call(event.args.peer, "price")
        self.state.total = before
        return #book:page({}) - before
    end
    function it.sign(self, event) book:set(`g{event.args.n}`, self.state.total or -1) end]],
    { "go", "sign", "sign" }
)
