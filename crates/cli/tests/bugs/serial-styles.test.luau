-- Bugs 300 to 304, by an independent review: scripts in many styles, with circles, guesses, calls back and views of `self`.

local race = require("./serial-oracle")

-- `knock` has the peer take its own gate and call `visit`, so that a call of the peer's `busy` closes a circle.
local CIRCLE = [[
    function it.knock(_, event) world.send(event.args.peer, "knock", event.args); world.sleep(3000) end
    function it.visit(self, event)
        self.state.is_visited = true
        world.call(event.args.far, "price")
        self.state.was_visited = self.state.is_visited
    end
]]

local function in_circle(name: string, handlers: string)
    race(`in a circle, {name}`, CIRCLE .. handlers, { "knock", "go", "rival" })
end

in_circle("a ledger is opened, and closed by a call back", [[
    function it.go(self, event)
        world.store("book"):set("open", event.args.n)
        world.call(event.args.peer, "busy", event.args)
        return world.call(event.args.far, "back", { name = "close" })
    end
    function it.close(self) local book = world.store("book"); book:set("closed", book:get("open")); book:set("open", nil) end
    function it.rival(self) return { open = world.store("book"):get("open"), closed = world.store("book"):get("closed") } end]])

in_circle("a job leaves its queue, and a call back seats it", [[
    function it.go(self, event)
        local job = table.remove(self.state.queue, 1)
        world.call(event.args.peer, "busy", event.args)
        world.call(event.args.far, "late_back", { name = "seat", n = job })
    end
    function it.seat(self, event) table.insert(self.state.seats, event.args.n) end
    function it.rival(self) return #self.state.queue + #self.state.seats end]])

in_circle("a rival sells what the caller is about to be given", [[
    function it.go(self, event)
        self.state.stock += 1
        world.call(event.args.peer, "busy", event.args)
        world.call(event.args.far, "gift")
    end
    function it.rival(self, event)
        if self.state.stock < 3 then return "none" end
        world.trade({ with = event.avatar, take = { coins = 10 }, give = { sword = 1 } })
        self.state.stock -= 1
    end]])

in_circle("a rival takes a lock and copies all fields", [[
    function it.go(self, event)
        self.state.gold -= 4
        for _, step in { { event.args.peer, "busy" }, { event.args.far, "back" } } do
            world.call(step[1], step[2], { far = event.args.far, name = "refund" })
        end
    end
    function it.refund(self) self.state.gold += 1 end
    function it.rival(self) world.lock("till"); return table.clone(self.state).gold end]])

in_circle("a rival bars a shop that owes", [[
    function it.go(self, event)
        self.state.owes = true
        world.call(event.args.peer, "busy", event.args)
        world.call(event.args.far, "back", { name = "settle" })
    end
    function it.settle(self) self.state.owes = nil end
    function it.rival(self) if self.state.owes then self.state.is_barred = true end end]])

in_circle("a rival's own call is called back", [[
    function it.go(self, event)
        self.state.gold *= 3
        world.call(event.args.peer, "busy", event.args)
    end
    function it.halve(self) self.state.gold //= 2; return self.state.gold end
    function it.rival(_, event) return world.call(event.args.far, "back", { name = "halve" }) end]])

in_circle("a rival forks, and counts in both branches", [[
    function it.go(self, event)
        self.state.stock -= 1
        pcall(world.call, event.args.peer, "busy", event.args)
        pcall(world.call, event.args.far, "gift")
    end
    function it.rival(self, event)
        return world.all({
            function() return self.state.stock end,
            function() world.call(event.args.far, "price"); return world.count(self.id, "sword") end,
        })
    end]])

in_circle("a call back spends what its caller has added", [[
    function it.go(self, event)
        self.state.gold += 5
        world.call(event.args.peer, "busy", event.args)
        world.call(event.args.far, "back", { name = "spend" })
    end
    function it.spend(self) self.state.stock, self.state.gold = self.state.stock + 1, self.state.gold - 5 end
    function it.rival(self) self.state.stock *= self.state.gold end]])

race("a class with methods reserves through a call back", [[
    local Hall = {}
    Hall.__index = Hall
    function Hall:free() return self.state.stock > 0 end
    function Hall:ask(event) return world.call(event.args.peer, "late_back", { name = "reserve", n = event.args.n }) end
    function it.go(self, event)
        local hall = setmetatable({ state = self.state }, Hall)
        return hall:free() and hall:ask(event)
    end
    function it.reserve(self, event) self.state.stock -= 1; table.insert(self.state.seats, event.args.n); return true end]])

race("a table of steps pays, asks and records", [[
    local STEPS = {
        function(self) self.state.gold -= 3 end,
        function(_, event) world.call(event.args.peer, "slow_price") end,
        function(self, event) self.state.seats[`p{event.args.n}`] = self.state.gold end,
    }
    function it.go(self, event) for _, step in STEPS do step(self, event) end end]])

race("a recursion drains the queue, with a call for each job", [[
    local function drain(self, event, done)
        local job = self.state.queue[1]
        if not job then return done end
        world.call(event.args.peer, "tally")
        table.remove(self.state.queue, 1)
        return drain(self, event, done .. job)
    end
    function it.go(self, event) return drain(self, event, "") end]])

race("a view is taken before a call, and another after it", [[
    function it.go(self, event)
        local before = world.read(self.id).state
        world.call(event.args.peer, "tally")
        self.state.gold = before.gold + world.read(self.id).state.stock
        return self.state.gold
    end]])

race("a copy is restored when the callee refuses", [[
    function it.go(self, event)
        local saved = table.clone(self.state)
        self.state.gold -= 2 * event.args.n
        if not pcall(world.call, event.args.peer, if event.args.n == 2 then "refuse" else "slow_price") then
            for key, value in saved do self.state[key] = value end
        end
        return self.state.gold
    end]])

race("callees of one name differ in whether they give", [[
    function it.go(self, event)
        self.state.gold -= 1
        world.call(event.args.peer, if event.args.n == 1 then "gift" else "price")
    end
    function it.audit(self) return { self.state.gold, (world.count(self.id, "sword")) } end]], { "go", "go", "audit" })

race("a ring of three comes back to read a draft", [[
    function it.go(self, event)
        self.state.draft = event.args.n
        local seen = world.call(event.args.peer, "via", { far = event.args.far, name = "publish" })
        self.state.draft = nil
        return seen
    end
    function it.publish(self) table.insert(self.state.seats, self.state.draft); return #self.state.seats end]])

race("a sale is priced by a call back, inside xpcall", [[
    function it.quote(self) return 10 - self.state.stock end
    function it.go(self, event)
        return select(2, xpcall(function()
            local price = world.call(event.args.peer, "back", { name = "quote" })
            world.trade({ with = event.avatar, take = { coins = price }, give = { apple = 1 } })
            self.state.stock -= 1
            return price
        end, function(failure) return if failure.code == "insufficient" then "sold out" else error(failure) end))
    end]])

race("a loop over a text calls for each letter", [[
    function it.go(self, event)
        local prices = {}
        for letter in string.gmatch(table.concat(self.state.queue), ".") do
            prices[letter] = world.call(event.args.far, "price") + self.state.gold
        end
        self.state.gold = (prices.a or 0) + event.args.n
        self.state.queue = { "a" }
    end]])

race("a check of coins meets a rival that spends the same coins", [[
    function it.go(self, event)
        if world.count(self.id, "coins") < 20 then return "poor" end
        world.call(event.args.peer, "slow_price")
        world.trade({ with = event.avatar, give = { coins = 15 } })
    end
    function it.tip(self, event)
        if world.count(self.id, "coins") >= 10 then world.trade({ with = event.avatar, give = { coins = 10 } }) end
    end]], { "go", "tip", "go" })

race("a winner is chosen by a missing field, and told through a call back", [[
    function it.go(self, event)
        for key in self.state do
            if key == "winner" then return false end
        end
        return world.call(event.args.peer, "forked_back", { name = "crown", n = event.args.n })
    end
    function it.crown(self, event) self.state.winner = event.args.n; return true end]])

race("an empty list is filled by a call back, and its head is taken", [[
    function it.go(self, event)
        if #self.state.seats == 0 then world.call(event.args.peer, "late_back", { name = "fill", n = event.args.n }) end
        return table.remove(self.state.seats, 1)
    end
    function it.fill(self, event) self.state.seats = { event.args.n, 10 * event.args.n } end]])
