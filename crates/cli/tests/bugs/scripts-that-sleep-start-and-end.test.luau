-- Scripts that sleep, lock, let go, start, upgrade and destroy themselves beside rivals.

local crowd = require("./crowd")
local story, each, once, state, held = crowd.story, crowd.each, crowd.once, crowd.state, crowd.held

story("a forge that resets its own flag after a sleep makes one blade at a time", {
    scripts = { forge = [[
        function M.smelt(self)
            if self.state.busy then return nil end
            self.state.busy = true
            self.state.hot += 1
            world.sleep(15)
            self.state.hot -= 1
            self.state.busy = false
            self.state.blades += 1
            return self.state.hot
        end
        function M.polish(self) local n = self.state.blades; world.call("far:desk", "quote"); self.state.blades = n + 100 end]] },
    objects = { { "town:forge", "forge", { busy = false, hot = 0, blades = 0 } } },
    requests = { each("town:forge", "smelt"), each("town:forge", "smelt"), each("town:forge", "polish") },
    check = function(run)
        for _, hot in run.results("smelt") do
            expect(hot, 0)
        end
        if run.clean then
            expect(state("town:forge").blades, 400 + #run.results("smelt"))
        end
    end,
})

story("a sleep that holds keeps rivals and plain writes from being lost", {
    scripts = { oven = [[
        function M.bake(self)
            local loaves = self.state.loaves
            world.sleep(10, { hold = true })
            self.state.loaves = loaves + 1
        end
        function M.deliver(self) world.call("far:desk", "quote"); self.state.loaves += 1 end]] },
    objects = { { "town:oven", "oven", { loaves = 0 } } },
    requests = { each("town:oven", "bake"), each("town:oven", "deliver"), crowd.write("town:oven", { add = { loaves = 1 } }) },
    check = function(run)
        run.reaches(state("town:oven").loaves, 9, #run.results("write"))
    end,
})

story("a ride adds and removes its riders around a sleep", {
    scripts = { ride = [[
        function M.board(self, event)
            if #self.state.riders >= 2 or table.find(self.state.riders, event.avatar) then return end
            world.trade({ with = event.avatar, take = { coins = 1 } })
            table.insert(self.state.riders, event.avatar)
            self.state.most = math.max(self.state.most, #self.state.riders)
            world.sleep(10 * event.args)
            table.remove(self.state.riders, table.find(self.state.riders, event.avatar))
            self.state.rides += 1
        end]] },
    objects = { { "fair:ride", "ride", { riders = {}, most = 0, rides = 0 } } },
    requests = { each("fair:ride", "board"), each("fair:ride", "board"), each("fair:ride", "board") },
    check = function()
        local ride = state("fair:ride")
        expect({ ride.riders, ride.rides, ride.most <= 2 }, { {}, crowd.spent(), true })
    end,
})

story("a lock that is taken first keeps calls that let go apart", {
    scripts = { booth = [[
        function M.vote(self)
            world.lock("booth")
            local votes = self.state.votes
            world.call("far:desk", "dawdle", 5, { hold = false })
            self.state.votes = votes + 1
        end
        function M.queue(self) world.call("sea:desk", "quote"); world.lock("booth"); self.state.votes += 1 end
        function M.look(self) self.state.looks += 1 end]] },
    objects = { { "town:booth", "booth", { votes = 0, looks = 0 } } },
    requests = { each("town:booth", "vote"), each("town:booth", "queue"), each("town:booth", "look") },
    check = function(run)
        run.reaches(state("town:booth").votes, 8)
    end,
})

story("transfers that lock both accounts in order keep the sum", {
    scripts = { ledger = [[
        local accounts = world.store("accounts")
        function M._init() for _, name in { "a", "b", "c" } do accounts:set(name, 10) end end
        function M.move(_, event)
            local names = { "a", "b", "c" }
            local from, to = names[event.args % 3 + 1], names[(event.args + 1) % 3 + 1]
            world.lock(if from < to then from else to)
            world.lock(if from < to then to else from)
            local balance = accounts:get(from)
            if balance < 7 then return end
            world.call("far:desk", "next")
            accounts:set(from, balance - 7)
            accounts:set(to, accounts:get(to) + 7)
        end
        function M.sum() return accounts:get("a") + accounts:get("b") + accounts:get("c") end]] },
    objects = { { "city:ledger", "ledger" } },
    requests = { each("city:ledger", "move"), each("city:ledger", "move"), each("city:ledger", "sum") },
    check = function(run)
        for _, sum in run.results("sum") do
            expect(sum, 30)
        end
        local accounts = sim.store("city:ledger", "accounts")
        expect(accounts.a + accounts.b + accounts.c, 30)
    end,
})

story("a check that is made again after a call that lets go still holds", {
    scripts = { throne = [[
        function M.claim(self, event)
            if self.state.king then return nil end
            world.call("far:desk", "dawdle", 10, { hold = false })
            if self.state.king then return nil end
            world.call("sea:desk", "note", event.avatar)
            self.state.king = event.avatar
            return event.avatar
        end]] },
    objects = { { "keep:throne", "throne" } },
    requests = { each("keep:throne", "claim"), each("keep:throne", "claim") },
    check = function(run)
        run.reaches(#run.results("claim"), 1)
    end,
})

story("a fountain that drips in a loop of sleeps shares its count", {
    scripts = { fountain = [[
        function M.run(self)
            for _ = 1, 3 do
                if self.state.water == 0 then break end
                world.call("far:desk", "next")
                self.state.water -= 1
                world.sleep(5)
            end
        end]] },
    objects = { { "park:fountain", "fountain", { water = 7 } } },
    requests = { each("park:fountain", "run") },
    check = function(run)
        assert(state("park:fountain").water >= 0, "overdrawn")
        assert(not run.clean or state("far:desk").n == 7, "dripped too often")
    end,
})

story("branches of world.all that each count lose nothing", {
    scripts = { fleet = [[
        function M.sail(self)
            local before = self.state.catch
            local function trip(id)
                return function()
                    local fish = world.call(id, "quote")
                    self.state.catch += fish
                    return fish
                end
            end
            world.all({ trip("far:desk"), trip("sea:desk"), trip("far:desk") })
            return self.state.catch - before
        end
        function M.fish(self) self.state.catch += 1 end]] },
    objects = { { "quay:fleet", "fleet", { catch = 0 } } },
    requests = { each("quay:fleet", "sail"), each("quay:fleet", "fish") },
    check = function(run)
        for _, catch in run.results("sail") do
            expect(catch, 15)
        end
        run.reaches(state("quay:fleet").catch, 64)
    end,
})

story("a drop that destroys itself is picked up once", {
    scripts = { drop = [[
        function M.grab(_, event) world.call("far:desk", "note", event.avatar); world.destroy(); return true end
        function M.snatch(_, event) world.destroy(); world.call("far:desk", "note", event.avatar); return true end
        function M.kick(_, event) world.send("far:desk", "note", event.avatar); world.destroy(); return true end]] },
    objects = { { "wood:drop", "drop" } },
    requests = { each("wood:drop", "grab"), each("wood:drop", "snatch"), once("wood:drop", "missing") },
    errors = { "not_found" },
    check = function(run)
        run.reaches(#run.results("grab") + #run.results("snatch"), 1)
        assert(not run.clean or #state("far:desk").log == 1, "picked up twice")
    end,
})

story("a bubble that pops counts the late records that came before", {
    scripts = { bubble = [[
        function M.blow(self) world.call("far:desk", "next"); self.state.size += 1; return true end
        function M.wave() world.write("far:desk", { add = { waves = 1 } }); return true end
        function M.pop(self) world.send("sea:desk", "note", self.state.size); world.destroy() end]] },
    objects = { { "park:bubble", "bubble", { size = 0 } } },
    requests = { each("park:bubble", "blow"), each("park:bubble", "wave"), once("park:bubble", "pop") },
    errors = { "not_found" },
    check = function(run)
        if run.clean then
            expect(state("sea:desk").log, { #run.results("blow") })
            expect({ state("far:desk").n, state("far:desk").waves or 0 }, { #run.results("blow"), #run.results("wave") })
        end
    end,
})

story("chicks that register with their nest as they start are each counted once", {
    scripts = {
        nest = [[
        function M.hatch(self)
            self.state.eggs += 1
            local id = world.spawn({ name = `chick{self.state.eggs}`, script = "chick", state = { nest = self.id } })
            return world.call(id, "number")
        end
        function M.register(self, event) table.insert(self.state.chicks, event.from); return #self.state.chicks end]],
        chick = [[
        function M._init(self)
            self.state.name = world.call("far:desk", "next")
            self.state.number = world.call(self.state.nest, "register")
        end
        function M.number(self) return self.state.number end]],
    },
    objects = { { "farm:nest", "nest", { eggs = 0, chicks = {} } } },
    requests = { each("farm:nest", "hatch") },
    settle_ms = 1000,
    check = function(run)
        local nest = state("farm:nest")
        crowd.distinct(nest.chicks)
        crowd.distinct(run.results("hatch"))
        expect({ #nest.chicks, state("far:desk").n }, { nest.eggs, nest.eggs })
    end,
})

story("a stall that stocks itself as it starts serves the crowd at its door", {
    scripts = { stall = [[
        function M._init(self)
            self.state.price = world.call("far:desk", "dawdle", 40)
            world.call("sea:desk", "gift", { sword = 3 })
            self.state.stock = world.count(self.id, "sword")
        end
        function M.buy(self, event)
            if self.state.stock == 0 then return end
            world.trade({ with = event.avatar, take = { coins = self.state.price }, give = { sword = 1 } })
            self.state.stock -= 1
        end]] },
    objects = { { "fair:stall", "stall" } },
    requests = { each("fair:stall", "buy"), each("fair:stall", "buy") },
    check = function(run)
        run.reaches(crowd.spent(), 15)
        expect({ held("sea:desk", "sword"), held("fair:stall", "sword") }, { 47, state("fair:stall").stock })
    end,
})

story("an upgrade to cents converts every late count", {
    scripts = { fund = [[
        function M.give(self) world.call("far:desk", "next"); self.state.dollars += 1 end
        function M.pay(self, event) world.trade({ with = event.avatar, take = { coins = 1 } }); self.state.dollars += 1 end]] },
    objects = { { "city:fund", "fund", { dollars = 0 } } },
    requests = {
        each("city:fund", "give"), each("city:fund", "give"), each("city:fund", "pay"),
        crowd.act("deploy", function()
            crowd.deploy("fund", [[
                M.state_version = 2
                function M._upgrade(self)
                    local dollars = self.state.dollars
                    world.call("sea:desk", "next")
                    self.state.cents, self.state.dollars = dollars * 100, nil
                end
                function M.give(self) world.call("far:desk", "next"); self.state.cents += 100 end
                function M.pay(self, event) world.trade({ with = event.avatar, take = { coins = 1 } }); self.state.cents += 100 end]])
        end),
    },
    check = function(run)
        local fund = state("city:fund")
        assert(not (fund.cents and fund.dollars), "both shapes at once")
        run.reaches(fund.cents or fund.dollars * 100, 100 * (state("far:desk").n + crowd.spent()))
        assert(state("sea:desk").n <= 1, "upgraded twice")
    end,
})

story("a callee that is deployed again as no leaf closes no circle for good", {
    scripts = {
        shop = [[
        function M.buy(self) world.call("far:agent", "book"); self.state.sold += 1; return true end
        function M.ping(self) self.state.pings += 1; world.call("far:agent", "book"); return true end
        function M.thank(self) self.state.thanks += 1 end]],
        agent = "function M.book(self) self.state.n += 1 end",
    },
    objects = { { "town:shop", "shop", { sold = 0, pings = 0, thanks = 0 } }, { "far:agent", "agent", { n = 0, backs = 0 } } },
    requests = {
        each("town:shop", "buy"), each("town:shop", "buy"), each("town:shop", "ping"),
        crowd.act("deploy", function()
            crowd.deploy("agent", [[function M.book(self, event) world.call(event.from, "thank"); self.state.n += 1; self.state.backs += 1 end]])
        end),
    },
    -- A call that was posted to the leaf is turned down, having done nothing.
    errors = { "conflict" },
    check = function(run)
        run.reaches(#run.results("buy") + #run.results("ping"), state("far:agent").n)
        run.reaches(#run.results("buy"), state("town:shop").sold)
    end,
})

story("a barter of two trades gives the first back if the second fails", {
    scripts = { broker = [[
        function M.swap(self, event)
            if self.state.left == 0 then return end
            world.trade({ with = event.avatar, take = { coins = 10 } })
            if pcall(world.trade, { with = event.avatar, give = { ruby = 1 } }) then
                self.state.left -= 1
            else
                world.after(0, "_refund", event.avatar)
            end
        end
        function M._refund(_, event) world.trade({ with = event.args, give = { coins = 10 } }) end]] },
    objects = { { "quay:broker", "broker", { left = 3 }, { ruby = 4 } } },
    requests = {
        each("quay:broker", "swap"), each("quay:broker", "swap"),
        crowd.write("quay:broker", { add = { visits = 1 } }),
    },
    check = function(run)
        local sold = 4 - held("quay:broker", "ruby")
        run.reaches(sold, 3)
        expect({ crowd.spent(), state("quay:broker").left }, { 10 * sold, 3 - sold })
    end,
})

story("a shop that is closed by a plain write sells nothing afterwards", {
    scripts = { shop = [[
        function M.buy(self)
            if self.state.closed then return end
            world.call("far:desk", "quote")
            self.state.sold += 1
        end
        function M.pay(self, event)
            if self.state.closed then return end
            world.trade({ with = event.avatar, take = { coins = 1 } })
            self.state.sold += 1
        end]] },
    objects = { { "town:shop", "shop", { sold = 0 } } },
    requests = {
        each("town:shop", "buy"), each("town:shop", "pay"),
        crowd.act("close", function()
            sim.write("town:shop", { set = { closed = true } })
            return state("town:shop").sold
        end),
    },
    check = function(run)
        for _, sold in run.results("close") do
            expect(state("town:shop").sold, sold)
        end
    end,
})
