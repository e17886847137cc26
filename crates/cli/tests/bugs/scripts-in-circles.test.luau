-- Scripts whose objects wait for each other: by calls, writes, trades, locks and starts.

local crowd = require("./crowd")
local story, each, state, held = crowd.story, crowd.each, crowd.state, crowd.held

local function twins(script: string, fields, items: any?)
    local one, two = table.clone(fields), table.clone(fields)
    one.twin, two.twin = "two:twin", "one:twin"
    return { { "one:twin", script, one, items }, { "two:twin", script, two, items } }
end

local function both(field: string): number
    return state("one:twin")[field] + state("two:twin")[field]
end

story("twin portals that write to each other count every crossing", {
    scripts = { portal = [[
        function M.cross(self)
            if self.state.here == 0 then return end
            world.write(self.state.twin, { add = { here = 1 } })
            self.state.here -= 1
        end]] },
    objects = twins("portal", { here = 2 }),
    requests = { each("one:twin", "cross"), each("two:twin", "cross") },
    check = function(run)
        assert(both("here") == 4 or not run.clean, `{both("here")} travellers`)
    end,
})

story("twin banks that lock and then wire to each other keep the sum", {
    scripts = { bank = [[
        function M.wire(self)
            world.lock("wires")
            if self.state.gold < 4 then return end
            world.call(self.state.twin, "credit", 4)
            self.state.gold -= 4
        end
        function M.credit(self, event) self.state.gold += event.args end]] },
    objects = twins("bank", { gold = 9 }),
    errors = { "conflict" },
    requests = { each("one:twin", "wire"), each("two:twin", "wire") },
    check = function(run)
        assert(both("gold") == 18 or not run.clean, `{both("gold")} gold`)
    end,
})

story("twin traders who buy from each other under offers keep their books", {
    scripts = { trader = [[
        function M.restock(self)
            world.call(self.state.twin, "sell", nil, { offer = { give = { coins = 3 }, want = { fish = 1 } } })
            self.state.bought += 1
        end
        function M.sell(self, event)
            world.trade({ with = event.from, take = { coins = 3 }, give = { fish = 1 } })
            self.state.sold += 1
        end]] },
    objects = twins("trader", { bought = 0, sold = 0 }, { coins = 30, fish = 10 }),
    requests = { each("one:twin", "restock"), each("two:twin", "restock") },
    check = function(run)
        run.reaches(both("sold"), 8, both("bought"))
        expect(held("one:twin", "fish"), 10 - state("one:twin").sold + state("two:twin").sold)
    end,
})

story("twins that have each called already get a conflict that did nothing", {
    scripts = { envoy = [[
        function M.visit(self)
            local fare = world.call("far:desk", "quote")
            local ok, problem = pcall(world.call, self.state.twin, "host")
            if not ok and problem.code ~= "conflict" then error(problem) end
            if ok then self.state.visits += fare / 5 end
        end
        function M.host(self) self.state.guests += 1 end]] },
    objects = twins("envoy", { visits = 0, guests = 0 }),
    requests = { each("one:twin", "visit"), each("two:twin", "visit") },
    check = function(run)
        run.reaches(both("visits"), both("guests"))
        assert(both("visits") >= 4 or not run.clean, "both sides gave way")
    end,
})

story("twins that greet each other as they start both come up", {
    scripts = {
        maker = [[
        function M.make(self, event)
            local a, b = `a{event.args}`, `b{event.args}`
            world.spawn({ name = a, script = "twin", state = { twin = "lab:" .. b } })
            world.spawn({ name = b, script = "twin", state = { twin = "lab:" .. a } })
            return event.args
        end]],
        twin = [[
        function M._init(self) world.call("far:desk", "next"); world.send(self.state.twin, "greet"); world.watch(self.state.twin, "_seen") end
        function M.greet(self) world.call(self.state.twin, "wave"); self.state.greeted = true end
        function M.wave(self) self.state.waves = (self.state.waves or 0) + 1 end
        function M._seen(self, event) self.state.saw = event.view.state.greeted end]],
    },
    objects = { { "lab:maker", "maker" } },
    requests = { each("lab:maker", "make") },
    settle_ms = 2000,
    check = function(run)
        for _, number in run.results("make") do
            expect(state(`lab:a{number}`), { twin = `lab:b{number}`, greeted = true, waves = 1, saw = true })
        end
    end,
})

story("twin clocks that call each other on every tick keep ticking", {
    scripts = { clock = [[
        function M.start(self) if not self.state.on then self.state.on = true; world.every(10, "_tick") end end
        function M._tick(self)
            world.call(self.state.twin, "chime")
            self.state.ticks += 1
            if self.state.ticks == 5 then world.cancel("_tick") end
        end
        function M.chime(self) self.state.heard = self.state.ticks; self.state.chimes += 1 end]] },
    objects = twins("clock", { ticks = 0, chimes = 0 }),
    requests = { each("one:twin", "start"), each("two:twin", "start") },
    settle_ms = 3000,
    check = function(run)
        run.reaches(both("ticks"), 10)
        assert(both("chimes") >= both("ticks"), "a chime was lost")
    end,
})

story("twin slimes that swallow each other leave one with all the mass", {
    scripts = { slime = [[
        function M.swallow(self)
            local mass = world.call(self.state.twin, "yield")
            self.state.mass += mass
            return self.state.mass
        end
        function M.yield(self) world.destroy(); return self.state.mass end]] },
    objects = twins("slime", { mass = 3 }),
    requests = { each("one:twin", "swallow"), each("two:twin", "swallow") },
    errors = { "not_found" },
    check = function(run)
        if run.clean then
            expect(run.results("swallow"), { 6 })
        end
    end,
})

story("a hall calls the roll in a loop while its members pay their dues", {
    scripts = {
        hall = [[
        function M.roll(self)
            local dues, paid = self.state.dues, 0
            for _, id in { "one:member", "two:member", "six:member" } do paid += world.call(id, "paid") end
            return paid - dues
        end
        function M.credit(self) self.state.dues += 1 end]],
        member = [[
        function M.pay(self) world.call("keep:hall", "credit"); self.state.paid += 1 end
        function M.paid(self) return self.state.paid end]],
    },
    objects = {
        { "keep:hall", "hall", { dues = 0 } },
        { "one:member", "member", { paid = 0 } },
        { "two:member", "member", { paid = 0 } },
        { "six:member", "member", { paid = 0 } },
    },
    requests = { each("keep:hall", "roll"), each("one:member", "pay"), each("two:member", "pay"), each("six:member", "pay") },
    check = function(run)
        run.reaches(state("keep:hall").dues, 12)
        for _, gap in run.results("roll") do
            assert(gap <= 0, `{gap} more was paid than credited`)
        end
    end,
})

story("twins that send and then call each other keep their order", {
    scripts = { pal = [[
        function M.write(self)
            self.state.sent += 1
            local sent = self.state.sent
            world.send(self.state.twin, "letter")
            return world.call(self.state.twin, "count") - sent
        end
        function M.letter(self) self.state.got += 1 end
        function M.count(self) return self.state.got end]] },
    objects = twins("pal", { sent = 0, got = 0 }),
    requests = { each("one:twin", "write"), each("two:twin", "write") },
    check = function(run)
        expect(both("got"), both("sent"))
        for _, gap in run.results("write") do
            expect(gap, 0)
        end
    end,
})

story("twin shops that ask each other's price before a sale sell their stock once", {
    scripts = { shop = [[
        function M.buy(self, event)
            if self.state.stock == 0 then return end
            local price = math.min(self.state.price, world.call(self.state.twin, "price"))
            world.trade({ with = event.avatar, take = { coins = price } })
            self.state.stock -= 1
            self.state.price += 1
            self.state.takings += price
        end
        function M.price(self) return self.state.price end]] },
    objects = twins("shop", { stock = 3, price = 2, takings = 0 }),
    requests = { each("one:twin", "buy"), each("two:twin", "buy") },
    check = function(run)
        run.reaches(6 - both("stock"), 6)
        expect(crowd.spent(), both("takings"))
    end,
})

story("twin shops that pass on a commission after each sale keep selling", {
    scripts = { shop = [[
        function M.buy(self, event)
            if self.state.stock == 0 then return end
            world.trade({ with = event.avatar, take = { coins = 5 } })
            world.trade({ with = self.state.twin, give = { coins = 1 } })
            world.call(self.state.twin, "earned")
            self.state.stock -= 1
        end
        function M.earned(self) self.state.commission += 1 end]] },
    objects = twins("shop", { stock = 3, commission = 0 }),
    requests = { each("one:twin", "buy"), each("two:twin", "buy") },
    check = function(run)
        run.reaches(6 - both("stock"), 6)
    end,
})

story("duellists who look before they strike lose no blow", {
    scripts = { duellist = [[
        function M.strike(self)
            local foe = world.read(self.state.twin, { fresh = true })
            if foe.state.health <= 0 then return end
            local damage = world.call(self.state.twin, "hit", 1)
            self.state.dealt = self.state.dealt + damage
        end
        function M.hit(self, event)
            local armour = world.read(event.from).state.armour
            self.state.health -= event.args + armour
            return event.args + armour
        end]] },
    objects = twins("duellist", { health = 20, dealt = 0, armour = 1 }),
    requests = { each("one:twin", "strike"), each("two:twin", "strike") },
    check = function(run)
        run.reaches(40 - both("health"), 16, both("dealt"))
    end,
})
