-- Scripts that set timers, watch, send and emit around their calls and trades.

local crowd = require("./crowd")
local story, each, once, state, held = crowd.story, crowd.each, crowd.once, crowd.state, crowd.held

story("a herald's emits and sends come in the order of its numbers", {
    scripts = { herald = [[
        function M.cry(self, event)
            world.call(if event.args % 2 == 0 then "far:desk" else "ada:desk", "quote")
            self.state.n += 1
            world.emit("cry", self.state.n)
            world.send("sea:desk", "note", self.state.n)
        end
        function M.whisper(self)
            self.state.n += 1
            world.emit("cry", self.state.n)
            world.send("sea:desk", "note", self.state.n)
        end
        function M.sell(self, event)
            world.trade({ with = event.avatar, take = { coins = 1 } })
            M.whisper(self)
        end]] },
    objects = { { "town:herald", "herald", { n = 0 } }, { "ada:desk", "desk" } },
    requests = { each("town:herald", "cry"), each("town:herald", "whisper"), each("town:herald", "sell") },
    check = function(run)
        local cries = {}
        for index, emit in sim.emits("town:herald") do
            cries[index] = emit.data
        end
        crowd.rising(cries)
        crowd.rising(state("sea:desk").log)
        expect(#state("sea:desk").log, state("town:herald").n)
        run.reaches(state("town:herald").n, 12)
    end,
})

story("brackets that are sent around a call are never interleaved", {
    scripts = { stage = [[
        function M.act(_, event)
            world.send("sea:desk", "note", "enter " .. event.avatar)
            pcall(world.call, "far:desk", "quote")
            world.send("sea:desk", "note", "exit " .. event.avatar)
        end
        function M.cough() world.send("sea:desk", "note", "cough") end
        function M.bow() world.call("far:desk", "quote"); world.send("sea:desk", "note", "cough") end]] },
    objects = { { "hall:stage", "stage" } },
    requests = { each("hall:stage", "act"), each("hall:stage", "cough"), each("hall:stage", "bow") },
    check = function()
        local log = state("sea:desk").log
        for index, line in log do
            local actor = line:match("^enter (.*)")
            assert(not actor or log[index + 1] == `exit {actor}`, table.concat(log, ", "))
        end
    end,
})

story("a door that asks a guard closes after its last opening", {
    scripts = { door = [[
        function M.touch(self)
            world.call("far:desk", "quote")
            self.state.open = true
            self.state.since = world.now()
            world.after(20, "_close")
        end
        function M.wedge(self) self.state.open = true; self.state.since = world.now(); world.after(20, "_close") end
        function M._close(self)
            if not self.state.open or world.now() - self.state.since < 19 then self.state.wrong = true end
            self.state.open = false
        end]] },
    objects = { { "hall:door", "door", { open = false } } },
    requests = { each("hall:door", "touch"), each("hall:door", "wedge") },
    check = function()
        expect({ state("hall:door").open, state("hall:door").wrong }, { false })
    end,
})

story("a reservation that is paid for does not expire as well", {
    scripts = { diner = [[
        function M.reserve(self, event)
            self.state.tables[event.avatar] = "held"
            world.after(25, "_expire", event.avatar, { id = event.avatar })
        end
        function M.confirm(self, event)
            if self.state.tables[event.avatar] ~= "held" then return end
            world.call("far:desk", "note", event.avatar)
            self.state.tables[event.avatar] = "paid"
            world.cancel("_expire", event.avatar)
        end
        function M.pay(self, event)
            if self.state.tables[event.avatar] ~= "held" then return end
            world.trade({ with = event.avatar, take = { coins = 5 } })
            self.state.tables[event.avatar] = "paid"
            world.cancel("_expire", event.avatar)
        end
        function M._expire(self, event)
            if self.state.tables[event.args] == "paid" then self.state.wrong = true end
            self.state.tables[event.args] = nil
        end]] },
    objects = { { "quay:diner", "diner", { tables = {} } } },
    requests = { each("quay:diner", "reserve"), each("quay:diner", "confirm"), each("quay:diner", "pay") },
    check = function()
        local diner = state("quay:diner")
        assert(not diner.wrong, "a paid table expired")
        for _, avatar in crowd.AVATARS do
            assert(held(avatar, "coins") == crowd.PURSE or diner.tables[avatar] == "paid" or diner.tables[avatar] == nil, "still held")
        end
    end,
})

story("timers take effect as they fall due, though the first ones call", {
    scripts = { fuse = [[
        function M.light(self)
            if self.state.lit then return end
            self.state.lit = true
            for step = 1, 6 do world.after(step * 4, if step % 2 == 1 then "_ask" else "_burn", step) end
        end
        function M._ask(self, event) pcall(world.call, "far:desk", "quote"); table.insert(self.state.burnt, event.args) end
        function M._burn(self, event) table.insert(self.state.burnt, event.args) end
        function M.blow(self) world.call("sea:desk", "back", { name = "nothing" }); self.state.blown = true end
        function M.nothing() end]] },
    objects = { { "mine:fuse", "fuse", { burnt = {} } } },
    requests = { each("mine:fuse", "light"), each("mine:fuse", "blow") },
    settle_ms = 1000,
    check = function(run)
        crowd.rising(state("mine:fuse").burnt)
        run.reaches(#state("mine:fuse").burnt, 6)
    end,
})

story("an auction that closes on a timer refunds all but the winner", {
    scripts = { auction = [[
        function M.bid(self, event)
            local coins = self.state.price + event.args
            if self.state.closed then return end
            world.trade({ with = event.avatar, take = { coins = coins } })
            local leader, price = self.state.leader, self.state.price
            self.state.leader, self.state.price = event.avatar, coins
            if leader then world.send(self.id, "_refund", { leader, price }) else world.after(40, "_close") end
        end
        function M._refund(_, event) world.trade({ with = event.args[1], give = { coins = event.args[2] } }) end
        function M._close(self)
            world.trade({ with = self.state.leader, give = { vase = 1 } })
            self.state.closed = true
        end]] },
    objects = { { "hall:auction", "auction", { price = 0 }, { vase = 1 } } },
    requests = { each("hall:auction", "bid"), each("hall:auction", "bid") },
    settle_ms = 2000,
    check = function()
        local auction = state("hall:auction")
        expect(crowd.spent(), auction.price)
        if auction.leader then
            expect(held(auction.leader, "vase"), 1)
        end
    end,
})

story("a bank pays interest on each tick beside deposits that call", {
    scripts = { bank = [[
        function M._init() world.every(15, "_interest") end
        function M._interest(self)
            local balance = self.state.balance
            world.call("far:desk", "quote")
            self.state.balance = balance + 100
            self.state.ticks += 1
            if self.state.ticks == 8 then world.cancel("_interest") end
        end
        function M.deposit(self, event) world.trade({ with = event.avatar, take = { coins = 1 } }); self.state.balance += 1 end]] },
    objects = { { "city:bank", "bank", { balance = 0, ticks = 0 } } },
    requests = { each("city:bank", "deposit"), each("city:bank", "deposit") },
    settle_ms = 2000,
    check = function()
        expect(state("city:bank"), { ticks = 8, balance = 800 + crowd.spent() })
    end,
})

story("a ticker that calls from its watch never goes back, and ends on the newest", {
    scripts = { ticker = [[
        function M._init() world.watch("far:desk", "_seen") end
        function M._seen(self, event)
            world.call("sea:desk", "note", event.view.state.n)
            self.state.last = event.view.state.n
        end
        function M.bump(self)
            local n = world.call("far:desk", "next")
            self.state.bumped = math.max(self.state.bumped, n)
        end
        function M.compare(self) return world.read("far:desk").state.n - math.max(self.state.last, self.state.bumped) end]] },
    objects = { { "mall:ticker", "ticker", { last = 0, bumped = 0 } } },
    requests = { each("mall:ticker", "bump"), each("far:desk", "next"), each("mall:ticker", "compare") },
    settle_ms = 1500,
    check = function(run)
        expect(state("mall:ticker").last, state("far:desk").n)
        for _, lead in run.results("compare") do
            assert(lead >= 0, "a view was older than what the object had seen")
        end
    end,
})

story("a pet that stops watching after a call hears no more", {
    scripts = { pet = [[
        function M.follow(self) world.call("sea:desk", "quote"); self.state.following = true; world.watch("far:desk", "_step") end
        function M.stay(self) world.call("sea:desk", "quote"); self.state.following = false; world.unwatch("far:desk") end
        function M._step(self, event)
            if not self.state.following then self.state.wrong = true end
            self.state.at = event.view.state.n
        end]] },
    objects = { { "farm:pet", "pet" } },
    requests = { each("farm:pet", "follow"), each("farm:pet", "stay"), each("far:desk", "next"), each("far:desk", "next") },
    settle_ms = 1000,
    check = function()
        local pet = state("farm:pet")
        assert(not pet.wrong, "it heard after it had stopped")
        assert(not pet.following or pet.at == state("far:desk").n, "it fell behind")
    end,
})

story("an order that is sent is there when the same object asks for it", {
    scripts = { waiter = [[
        function M.order(self) self.state.sent += 1; world.send("far:desk", "next") end
        function M.order_late(self) world.call("sea:desk", "quote"); self.state.sent += 1; world.send("far:desk", "next") end
        function M.chase(self)
            self.state.sent += 1
            local sent = self.state.sent
            return world.call("far:desk", "next") - sent
        end]] },
    objects = { { "deli:waiter", "waiter", { sent = 0 } } },
    requests = { each("deli:waiter", "order"), each("deli:waiter", "order_late"), each("deli:waiter", "chase") },
    check = function(run)
        for _, gap in run.results("chase") do
            assert(gap == 0 or not run.clean, `{gap} out of place`)
        end
    end,
})

story("a daily reward with a cooldown on the clock is paid once", {
    scripts = { shrine = [[
        function M.pray(self, event)
            if world.now() < self.state.ready_at then return end
            world.call("far:desk", "note", event.avatar)
            self.state.ready_at = world.now() + 86400000
        end
        function M.loot(self, event)
            if world.now() < self.state.ready_at then return end
            world.trade({ with = event.avatar, give = { gem = 1 } })
            self.state.ready_at = world.now() + 86400000
        end]] },
    objects = { { "wood:shrine", "shrine", { ready_at = 0 }, { gem = 9 } } },
    requests = { each("wood:shrine", "pray"), each("wood:shrine", "loot") },
    check = function(run)
        local gems = 9 - held("wood:shrine", "gem")
        assert(gems <= 1, "looted twice")
        assert(gems + #state("far:desk").log == 1 or not run.clean, "paid twice")
    end,
})

story("a lottery draws among those who paid, and pays the whole pot", {
    scripts = { lottery = [[
        function M.enter(self, event)
            world.trade({ with = event.avatar, take = { coins = 5 } })
            table.insert(self.state.entries, event.avatar)
            self.state.pot += 5
        end
        function M.draw(self)
            if #self.state.entries == 0 then return end
            local winner = self.state.entries[math.random(#self.state.entries)]
            world.trade({ with = winner, give = { coins = self.state.pot } })
            self.state.entries, self.state.pot = {}, 0
            world.emit("won", winner)
        end]] },
    objects = { { "fair:lottery", "lottery", { entries = {}, pot = 0 } } },
    requests = { each("fair:lottery", "enter"), each("fair:lottery", "enter"), each("fair:lottery", "draw") },
    check = function()
        local lottery = state("fair:lottery")
        expect({ held("fair:lottery", "coins"), 5 * #lottery.entries }, { lottery.pot, lottery.pot })
    end,
})

story("a baton that is sent round a ring of callers is never doubled", {
    scripts = { runner = [[
        function M.take(self, event)
            if event.args == 0 then return end
            pcall(world.call, self.state.behind, "thank")
            self.state.laps += 1
            world.send(self.state.ahead, "take", event.args - 1)
        end
        function M.thank(self) self.state.thanks += 1 end]] },
    objects = {
        { "one:runner", "runner", { ahead = "two:runner", behind = "six:runner", laps = 0, thanks = 0 } },
        { "two:runner", "runner", { ahead = "six:runner", behind = "one:runner", laps = 0, thanks = 0 } },
        { "six:runner", "runner", { ahead = "one:runner", behind = "two:runner", laps = 0, thanks = 0 } },
    },
    requests = { once("one:runner", "take", 4), once("two:runner", "take", 4), once("six:runner", "take", 4), once("one:runner", "take", 4) },
    settle_ms = 4000,
    check = function(run)
        run.reaches(state("one:runner").laps + state("two:runner").laps + state("six:runner").laps, 16)
    end,
})

story("a shop and its sign agree, whether it writes, calls or sends", {
    scripts = {
        sign = "function M.show(self, event) self.state.shown = event.args end",
        shop = [[
        function M.write(self, event)
            world.write("far:sign", { set = { shown = event.args } })
            world.write("sea:desk", { add = { n = 1 } })
            self.state.price = event.args
        end
        function M.call(self, event)
            for _, id in { "far:sign" } do world.call(id, "show", 10 + event.args) end
            self.state.price = 10 + event.args
        end
        function M.send(self, event) self.state.price = 20 + event.args; world.send("far:sign", "show", self.state.price) end
        function M.post(self, event) self.state.price = 30 + event.args; world.write("far:sign", { set = { shown = self.state.price } }) end]],
    },
    objects = { { "town:shop", "shop" }, { "far:sign", "sign" } },
    requests = { once("town:shop", "write", 1), once("town:shop", "call", 1), each("town:shop", "send"), once("town:shop", "post", 1) },
    check = function(run)
        assert(state("far:sign").shown == state("town:shop").price or not run.clean, "the sign is wrong")
    end,
})
