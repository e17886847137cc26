-- Scripts whose callees give, look back, call back, fail or close a circle.

local crowd = require("./crowd")
local story, each, once, state, held = crowd.story, crowd.each, crowd.once, crowd.state, crowd.held

story("a smith who has no sword orders one only", {
    scripts = { smith = [[
        function M.stock(self)
            if world.count(self.id, "sword") > 0 then return end
            world.call("far:desk", "gift", { sword = 1 })
            world.write("sea:desk", { add = { n = 1 } })
        end
        function M.restock(self)
            if (world.items(self.id).sword or 0) == 0 then world.call("sea:desk", "gift", { sword = 1 }) end
        end]] },
    objects = { { "town:smith", "smith" } },
    requests = { each("town:smith", "stock"), each("town:smith", "restock") },
    check = function(run)
        if run.clean then
            expect(held("town:smith", "sword"), 1)
        end
    end,
})

story("a shop sells on what its supplier has just given it", {
    scripts = { shop = [[
        function M.buy(self, event)
            world.call("far:desk", "gift", { sword = 1 })
            world.trade({ with = event.avatar, take = { coins = 5 }, give = { sword = 1 } })
            self.state.sold += 1
        end]] },
    objects = { { "town:shop", "shop", { sold = 0 } } },
    requests = { each("town:shop", "buy"), each("town:shop", "buy") },
    check = function(run)
        run.reaches(state("town:shop").sold, 8)
        expect(crowd.spent(), 5 * state("town:shop").sold)
    end,
})

story("a vending machine pays its commission on every sale", {
    scripts = {
        machine = [[
        function M.buy(self, event)
            if self.state.stock == 0 then return nil end
            world.trade({ with = event.avatar, take = { coins = 10 }, give = { soda = 1 } })
            self.state.stock -= 1
            world.call("city:landlord", "collect", 2, { offer = { give = { coins = 2 } } })
            self.state.paid += 2
            return true
        end]],
        landlord = [[
        function M.collect(self, event)
            world.trade({ with = event.from, take = { coins = event.args } })
            self.state.rent += event.args
        end]],
    },
    objects = { { "dock:machine", "machine", { stock = 5, paid = 0 }, { soda = 20 } }, { "city:landlord", "landlord", { rent = 0 } } },
    requests = { each("dock:machine", "buy"), each("dock:machine", "buy") },
    check = function(run)
        run.reaches(crowd.spent(), 50)
        expect(crowd.spent(), 10 * (5 - state("dock:machine").stock))
        expect(held("city:landlord", "coins"), state("city:landlord").rent)
        run.reaches(state("dock:machine").paid, 10)
    end,
})

story("a notary sees its caller as the caller left itself", {
    scripts = { deeds = [[
        function M.file(self)
            self.state.serial += 1
            local mine = self.state.serial
            return world.call("far:desk", "peek").serial - mine
        end
        function M.skip(self) self.state.serial += 100 end]] },
    objects = { { "town:deeds", "deeds", { serial = 0 } } },
    requests = { each("town:deeds", "file"), each("town:deeds", "skip"), each("town:deeds", "file") },
    check = function(run)
        for _, gap in run.results("file") do
            expect(gap, 0)
        end
    end,
})

story("a callee that reads its caller in a helper, under another name, is no leaf", {
    scripts = {
        till = [[
        function M.close(self)
            local seen = world.call("far:auditor", "count")
            self.state.n = seen + 1
        end
        function M.close_all(self)
            local seen = world.call("far:auditor", "count_all")
            self.state.n = seen + 1
        end
        function M.add(self) self.state.n += 1 end]],
        auditor = [[
        local function look(request) local id = request["from"]; return world.read(id).state.n end
        function M.count(_, event) return look(event) end
        function M.count_all(_, event) return world.read_all({ "sea:desk", event.from })[2].state.n end]],
    },
    objects = { { "mall:till", "till", { n = 0 } }, { "far:auditor", "auditor" } },
    requests = { each("mall:till", "close"), each("mall:till", "close_all"), each("mall:till", "add"), crowd.write("mall:till", { add = { n = 1 } }) },
    check = function(run)
        run.reaches(state("mall:till").n, 13)
    end,
})

story("a call back runs inside, and rivals stay out", {
    scripts = { vault = [[
        function M.open(self)
            assert(not self.state.ajar, "a rival is inside")
            self.state.ajar = true
            pcall(world.call, "far:desk", "back", { name = "sign" })
            self.state.ajar = false
            self.state.opened += 1
        end
        function M.sign(self) self.state.signed += 1 end
        function M.look(self) return self.state.ajar end]] },
    objects = { { "city:vault", "vault", { ajar = false, opened = 0, signed = 0 } } },
    requests = { each("city:vault", "open"), each("city:vault", "look"), each("city:vault", "sign") },
    check = function(run)
        assert(not table.find(run.results("look"), true), "seen ajar")
        run.reaches(state("city:vault").opened, 4)
        assert(state("city:vault").signed <= 8, "signed too often")
    end,
})

story("a call back that calls out again keeps the count", {
    scripts = { maze = [[
        function M.enter(self, event)
            self.state.depth += 1
            self.state.steps += 1
            if event.args > 1 then
                pcall(world.call, if event.args % 2 == 0 then "far:desk" else "sea:desk", "back", { name = "enter", args = event.args - 1 })
            end
            self.state.depth -= 1
            return self.state.depth
        end]] },
    objects = { { "park:maze", "maze", { depth = 0, steps = 0 } } },
    requests = { each("park:maze", "enter") },
    check = function(run)
        expect(state("park:maze").depth, 0)
        if run.clean and state("park:maze").steps == 10 then
            expect(run.results("enter"), { 0, 0, 0, 0 })
        end
    end,
})

local PURSE = [[
    function M.pay(self, event)
        if self.state.gold < 3 then return end
        self.state.gold -= 3
        world.call(self.state.next, "credit", 3)
    end
    function M.pay_then_record(self)
        if self.state.gold < 3 then return end
        world.call(self.state.next, "credit", 3)
        self.state.gold -= 3
    end
    function M.credit(self, event) self.state.gold += event.args end]]

story("three purses that pay round a ring meet no conflict", {
    scripts = { purse = PURSE },
    objects = {
        { "one:purse", "purse", { gold = 7, next = "two:purse" } },
        { "two:purse", "purse", { gold = 7, next = "six:purse" } },
        { "six:purse", "purse", { gold = 7, next = "one:purse" } },
    },
    requests = { each("one:purse", "pay_then_record"), each("two:purse", "pay_then_record"), each("six:purse", "pay_then_record"), each("two:purse", "pay") },
    check = function(run)
        local a, b, c = state("one:purse").gold, state("two:purse").gold, state("six:purse").gold
        assert(math.min(a, b, c) >= 0, "overdrawn")
        assert(a + b + c == 21 or not run.clean, `{a + b + c} gold`)
    end,
})

story("two suitors who propose to each other and to a third wed once", {
    scripts = { suitor = [[
        function M.propose(self, event)
            if self.state.spouse then return end
            if world.call(event.args, "answer") then self.state.spouse = event.args end
        end
        function M.answer(self, event)
            if self.state.spouse then return false end
            self.state.spouse = event.from
            return true
        end]] },
    objects = { { "one:heart", "suitor" }, { "two:heart", "suitor" }, { "six:heart", "suitor" } },
    requests = {
        once("one:heart", "propose", "two:heart"), once("two:heart", "propose", "one:heart"), once("two:heart", "propose", "six:heart"),
        once("six:heart", "propose", "one:heart"), once("one:heart", "propose", "six:heart"), once("six:heart", "propose", "two:heart"),
    },
    check = function(run)
        for _, id in { "one:heart", "two:heart", "six:heart" } do
            local spouse = state(id).spouse
            assert(not run.clean or not spouse or state(spouse).spouse == id, `{id} is wed alone`)
        end
    end,
})

story("shops that sell and then pay each other a fee keep their books", {
    scripts = { shop = [[
        function M.buy(self, event)
            world.trade({ with = event.avatar, take = { coins = 5 } })
            self.state.sold += 1
            world.call(self.state.partner, "referral")
            self.state.fees += 1
        end
        function M.referral(self) self.state.referrals += 1 end]] },
    objects = {
        { "one:shop", "shop", { partner = "two:shop", sold = 0, fees = 0, referrals = 0 } },
        { "two:shop", "shop", { partner = "one:shop", sold = 0, fees = 0, referrals = 0 } },
    },
    requests = { each("one:shop", "buy"), each("two:shop", "buy") },
    check = function(run)
        local one, two = state("one:shop"), state("two:shop")
        expect(crowd.spent(), 5 * (one.sold + two.sold))
        run.reaches(one.referrals + two.referrals, 8, one.fees + two.fees)
    end,
})

story("a captain polls the crew side by side while they report to him", {
    scripts = {
        captain = [[
        function M.muster(self)
            local asks = {}
            for index, id in { "one:hand", "two:hand" } do
                asks[index] = function() return world.call(id, "count") end
            end
            local counts = world.all(asks)
            return counts[1] + counts[2] - self.state.reports
        end
        function M.report(self) self.state.reports += 1 end]],
        hand = [[
        function M.work(self) world.call("ship:captain", "report"); self.state.done = (self.state.done or 0) + 1 end
        function M.count(self) return self.state.done or 0 end]],
    },
    objects = { { "ship:captain", "captain", { reports = 0 } }, { "one:hand", "hand" }, { "two:hand", "hand" } },
    requests = { each("ship:captain", "muster"), each("one:hand", "work"), each("two:hand", "work") },
    check = function(run)
        run.reaches(state("ship:captain").reports, 8)
        for _, gap in run.results("muster") do
            assert(gap <= 0, "more was done than reported")
        end
    end,
})

story("a callee that fails after its effect says so, and one that had none does not", {
    scripts = {
        buyer = [[
        function M.order(self, event)
            local _, problem = pcall(world.call, "sea:depot", if event.args % 2 == 0 then "ship" else "decline")
            if problem.code ~= "denied" then error(problem) end
            self.state[if problem.had_effect then "shipped" else "declined"] += 1
        end]],
        depot = [[
        function M.ship(self) world.write("far:desk", { add = { n = 1 } }); self.state.n += 1; error({ code = "denied", message = "late" }) end
        function M.decline(self) self.state.n += 1; world.read("far:desk", { fresh = true }); error({ code = "denied", message = "no" }) end]],
    },
    objects = { { "town:buyer", "buyer", { shipped = 0, declined = 0 } }, { "sea:depot", "depot", { n = 0 } } },
    requests = { each("town:buyer", "order"), each("town:buyer", "order") },
    check = function(run)
        run.reaches(state("town:buyer").shipped, 4)
        run.reaches(state("town:buyer").declined, 4)
        expect(state("sea:depot").n, 0)
    end,
})

story("a call that is tried again under its key applies once", {
    scripts = { payer = [[
        function M.pay(self, event)
            for _ = 1, 8 do
                local ok, number = pcall(world.call, "far:desk", "next", nil, { key = event.avatar, timeout_ms = 700 })
                if ok then
                    self.state.receipts[event.avatar] = number
                    return number
                end
            end
            return nil
        end]] },
    objects = { { "town:payer", "payer", { receipts = {} } } },
    requests = { each("town:payer", "pay") },
    check = function(run)
        crowd.distinct(state("town:payer").receipts)
        run.reaches(state("far:desk").n, 4)
    end,
})

story("an object that calls itself and writes to itself loses nothing", {
    scripts = { robot = [[
        function M._step(self) self.state.steps += 1; return self.state.steps end
        function M.walk(self)
            local first = world.call(self.id, "_step")
            world.write(self.id, { add = { steps = 1 } })
            return world.call(self.id, "_step") - first
        end
        function M.hop(self) world.call(self.id, "_step"); self.state.steps += 1 end]] },
    objects = { { "lab:robot", "robot", { steps = 0 } } },
    requests = { each("lab:robot", "walk"), each("lab:robot", "hop") },
    check = function(run)
        run.reaches(state("lab:robot").steps, 20)
        for _, stride in run.results("walk") do
            expect(stride, 2)
        end
    end,
})
