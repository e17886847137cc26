-- Scripts that check, write or call, and record: just inside plain code, and just outside it.

local crowd = require("./crowd")
local story, each, state = crowd.story, crowd.each, crowd.state

story("a hotel lets each room once, whichever way the key is spelt", {
    scripts = { hotel = [[
        function M.book(self, event)
            local room = "r" .. event.args % 2
            if self.state.rooms[room] then return nil end
            world.call("far:desk", "note", room)
            self.state.rooms[room] = event.avatar
            return room
        end
        function M.book_any(self, event)
            for index = 0, 2 do
                if not self.state.rooms[`r{index}`] then
                    self.state.rooms[`r{index}`] = event.avatar
                    return `r{index}`
                end
            end
            return nil
        end]] },
    objects = { { "inn:hotel", "hotel", { rooms = {} } } },
    requests = { each("inn:hotel", "book"), each("inn:hotel", "book_any") },
    check = function(run)
        local rooms = run.results("book")
        table.move(run.results("book_any"), 1, 4, #rooms + 1, rooms)
        crowd.distinct(rooms)
        run.reaches(#rooms, 3)
    end,
})

story("a locker whose key comes from the callee is not given out twice", {
    scripts = { lockers = [[
        function M.rent(self, event)
            local key = tostring(world.call("far:desk", "quote"))
            if self.state.by[key] then return nil end
            self.state.by[key] = event.avatar
            return key
        end
        function M.grab(self, event)
            if self.state.by["5"] then return nil end
            world.write("sea:desk", { add = { n = 1 } })
            self.state.by["5"] = event.avatar
            return "5"
        end]] },
    objects = { { "gym:lockers", "lockers", { by = {} } } },
    requests = { each("gym:lockers", "rent"), each("gym:lockers", "grab") },
    check = function(run)
        run.reaches(#run.results("rent") + #run.results("grab"), 1)
    end,
})

story("a ferry that counts with += never takes more than it checks for", {
    scripts = { ferry = [[
        local function is_full(s) return s.adults + s.children >= 3 end
        function M.adult(self)
            if is_full(self.state) then return nil end
            world.call("far:desk", "next")
            self.state.adults += 1
            return true
        end
        function M.child(self)
            if self.state.adults + self.state.children >= 3 then return nil end
            world.write("sea:desk", { add = { n = 1 } })
            self.state.children += 1
            return true
        end]] },
    objects = { { "quay:ferry", "ferry", { adults = 0, children = 0 } } },
    requests = { each("quay:ferry", "adult"), each("quay:ferry", "child") },
    check = function(run)
        run.reaches(state("quay:ferry").adults + state("quay:ferry").children, 3)
    end,
})

story("a tip jar that is emptied beside late counts loses none", {
    scripts = { jar = [[
        function M.tip(self) world.call("far:desk", "next"); self.state.tips += 1; return true end
        function M.empty(self)
            local tips = self.state.tips
            world.call("sea:desk", "note", tips)
            self.state.tips = 0
            self.state.banked += tips
        end
        function M.sweep(self) self.state.banked += self.state.tips; self.state.tips = 0 end]] },
    objects = { { "pub:jar", "jar", { tips = 0, banked = 0 } } },
    requests = { each("pub:jar", "tip"), each("pub:jar", "empty"), each("pub:jar", "sweep"), crowd.write("pub:jar", { add = { tips = 10 } }) },
    check = function(run)
        run.reaches(state("pub:jar").tips + state("pub:jar").banked, 14, #run.results("tip") + 10 * #run.results("write"))
    end,
})

story("two fields that are counted together are never seen apart", {
    scripts = { till = [[
        function M.sell(self)
            world.call("far:desk", "next")
            self.state.sold += 1
            self.state.takings += 5
        end
        function M.sell_early(self)
            self.state.sold += 1
            world.call("sea:desk", "next")
            self.state.takings += 5
        end
        function M.audit(self) return self.state.sold * 5 - self.state.takings end
        function M.audit_aloud(self)
            local sold = self.state.sold
            world.call("far:desk", "quote")
            return sold * 5 - self.state.takings
        end]] },
    objects = { { "mall:till", "till", { sold = 0, takings = 0 } } },
    requests = { each("mall:till", "sell"), each("mall:till", "sell_early"), each("mall:till", "audit"), each("mall:till", "audit_aloud") },
    check = function(run)
        for _, name in { "audit", "audit_aloud" } do
            for _, gap in run.results(name) do
                assert(gap == 0 or not run.clean, `{name} saw a gap of {gap}`)
            end
        end
    end,
})

story("a watch of two guards never lets both go home", {
    scripts = { post = [[
        function M.left(self)
            if not self.state.right then return end
            world.write("far:desk", { add = { n = 1 } })
            self.state.left = false
        end
        function M.right(self)
            local s = self.state
            if s.left then
                world.call("sea:desk", "next")
                self.state.right = false
            end
        end]] },
    objects = { { "wall:post", "post", { left = true, right = true } } },
    requests = { each("wall:post", "left"), each("wall:post", "right") },
    check = function()
        assert(state("wall:post").left or state("wall:post").right, "both went home")
    end,
})

story("a guild that counts its store admits three", {
    scripts = { guild = [[
        local members = world.store("members")
        function M.join(_, event)
            if members:count() >= 3 or members:get(event.avatar) then return nil end
            world.call("far:desk", "note", event.avatar)
            members:set(event.avatar, { rank = 1 })
            return event.avatar
        end
        function M.invite(_, event)
            if #members:page() >= 3 then return nil end
            world.write("sea:desk", { add = { n = 1 } })
            members:set("guest " .. event.avatar, { rank = 0 })
            return event.avatar
        end]] },
    objects = { { "keep:guild", "guild" } },
    requests = { each("keep:guild", "join"), each("keep:guild", "invite") },
    check = function(run)
        run.reaches(crowd.size(sim.store("keep:guild", "members")), 3)
    end,
})

story("a bank with live rows in a store pays no more than it holds", {
    scripts = { bank = [[
        local accounts = world.store("accounts")
        function M._init() accounts:set("club", { balance = 25 }) end
        function M.draw(self)
            if accounts:get("club").balance < 10 then return nil end
            world.call("far:desk", "next")
            accounts:get("club").balance -= 10
            return 10
        end
        function M.fee(self)
            local row = accounts:get("club")
            if row.balance < 3 then return nil end
            row.balance -= 3
            return 3
        end]] },
    objects = { { "city:bank", "bank" } },
    requests = { each("city:bank", "draw"), each("city:bank", "fee") },
    check = function(run)
        local balance = sim.store("city:bank", "accounts").club.balance
        assert(balance >= 0, "overdrawn")
        run.reaches(balance, 25 - 10 * #run.results("draw") - 3 * #run.results("fee"))
    end,
})

story("a wallet behind a metatable loses no update", {
    scripts = { wallet = [[
        local function proxy(self)
            return setmetatable({}, {
                __index = function(_, key) return self.state[key] or 0 end,
                __newindex = function(_, key, value) self.state[key] = value end,
            })
        end
        function M.earn(self)
            local w = proxy(self)
            local gold = w.gold
            local pay = world.call("far:desk", "quote")
            w.gold = gold + pay
            return true
        end
        function M.find(self) self.state.gold += 5; return true end]] },
    objects = { { "home:wallet", "wallet", { gold = 0 } } },
    requests = { each("home:wallet", "earn"), each("home:wallet", "find"), crowd.write("home:wallet", { add = { gold = 5 } }) },
    check = function(run)
        run.reaches(state("home:wallet").gold, 45, 5 * (#run.results("earn") + #run.results("find") + #run.results("write")))
    end,
})

story("a queue serves each guest once", {
    scripts = { queue = [[
        function M.join(self, event) table.insert(self.state.line, event.avatar) end
        function M.serve(self)
            local first = self.state.line[1]
            if not first then return nil end
            world.call("far:desk", "note", first)
            table.remove(self.state.line, 1)
            self.state.served[#self.state.served + 1] = first
            return first
        end
        function M.jump(self, event) table.insert(self.state.line, 1, "vip " .. event.avatar) end]] },
    objects = { { "deli:queue", "queue", { line = { "x", "y" }, served = {} } } },
    requests = { each("deli:queue", "join"), each("deli:queue", "serve"), each("deli:queue", "jump") },
    check = function(run)
        local queue = state("deli:queue")
        local all = table.move(queue.line, 1, #queue.line, #queue.served + 1, queue.served)
        crowd.distinct(all)
        run.reaches(#all, 10)
    end,
})

story("a raffle appends by length without overwriting", {
    scripts = { raffle = [[
        function M.enter(self, event)
            local number = #self.state.tickets + 1
            world.write("far:desk", { add = { n = 1 } })
            self.state.tickets[number] = event.avatar
            return number
        end
        function M.enter_late(self, event)
            world.call("sea:desk", "next")
            table.insert(self.state.tickets, event.avatar)
            return #self.state.tickets
        end]] },
    objects = { { "fair:raffle", "raffle", { tickets = {} } } },
    requests = { each("fair:raffle", "enter"), each("fair:raffle", "enter_late") },
    check = function(run)
        local numbers = run.results("enter")
        table.move(run.results("enter_late"), 1, 4, #numbers + 1, numbers)
        crowd.distinct(numbers)
        run.reaches(#state("fair:raffle").tickets, 8, #numbers)
    end,
})

story("a pointer that the record follows is read as one at a time would", {
    scripts = { league = [[
        function M.score(self)
            world.call("far:desk", "quote")
            self.state.points[self.state.season] += 1
        end
        function M.close(self)
            local old = self.state.season
            self.state.final[old] = self.state.points[old]
            self.state.season = old .. "i"
            self.state.points[self.state.season] = 0
        end]] },
    objects = { { "park:league", "league", { season = "i", points = { i = 0 }, final = {} } } },
    requests = { each("park:league", "score"), each("park:league", "close") },
    check = function(run)
        local league, total = state("park:league"), 0
        for season, points in league.points do
            expect(league.final[season] or points, points)
            total += points
        end
        run.reaches(total, 4)
    end,
})

story("a pet is not fed after it has been released", {
    scripts = { kennel = [[
        function M.feed(self)
            if not self.state.pet then return end
            world.call("far:desk", "quote")
            self.state.pet.meals += 1
            self.state.meals += 1
        end
        function M.release(self)
            if self.state.pet then self.state.gone += self.state.pet.meals end
            self.state.pet = nil
        end
        function M.adopt(self) self.state.pet = self.state.pet or { meals = 0 } end]] },
    objects = { { "farm:kennel", "kennel", { pet = { meals = 0 }, meals = 0, gone = 0 } } },
    requests = { each("farm:kennel", "feed"), each("farm:kennel", "release"), each("farm:kennel", "adopt") },
    check = function()
        local kennel = state("farm:kennel")
        expect(kennel.gone + (if kennel.pet then kennel.pet.meals else 0), kennel.meals)
    end,
})

story("a failure that is caught records on the other branch", {
    scripts = { quest = [[
        function M.claim(self, event)
            if self.state.tries >= 3 then return nil end
            local ok = pcall(world.call, "far:desk", if event.args % 2 == 0 then "refuse" else "quote")
            if ok then self.state.won += 1 else self.state.lost += 1 end
            self.state.tries = self.state.won + self.state.lost
            return self.state.tries
        end]] },
    objects = { { "wood:quest", "quest", { tries = 0, won = 0, lost = 0 } } },
    requests = { each("wood:quest", "claim"), each("wood:quest", "claim") },
    check = function(run)
        crowd.distinct(run.results("claim"))
        run.reaches(state("wood:quest").tries, 3)
        expect(state("far:desk").n, 0)
    end,
})

story("a mirror that is set by last writes ends on the last value", {
    scripts = { dial = [[
        function M.turn(self)
            self.state.n += 1
            world.write("far:desk", { set = { shown = self.state.n } })
        end
        function M.announce(self)
            self.state.n += 1
            return world.call("far:desk", "note", self.state.n)
        end
        function M.post(self)
            self.state.n += 1
            world.send("far:desk", "note", self.state.n)
        end
        function M.compare(self) return self.state.n - (world.read("far:desk").state.shown or 0) end]] },
    objects = { { "lab:dial", "dial", { n = 0 } } },
    requests = { each("lab:dial", "turn"), each("lab:dial", "announce"), each("lab:dial", "post"), each("lab:dial", "compare") },
    check = function(run)
        if run.clean then
            crowd.rising(state("far:desk").log)
            expect(#state("far:desk").log, 8)
        end
        for _, lead in run.results("compare") do
            assert(lead >= 0 and lead <= 12, `the mirror is {lead} behind`)
        end
    end,
})

story("a reader of the target sees the writes that its object has let go of", {
    scripts = { meter = [[
        function M.tick(self) self.state.n += 1; world.write("far:desk", { add = { n = 1 } }) end
        function M.ring(self) self.state.n += 1; world.call("far:desk", "next") end
        function M.after(self) world.call("far:desk", "next"); self.state.n += 1 end
        function M.compare(self) return self.state.n - world.read("far:desk").state.n end]] },
    objects = { { "lab:meter", "meter", { n = 0 } } },
    requests = { each("lab:meter", "tick"), each("lab:meter", "ring"), each("lab:meter", "after"), each("lab:meter", "compare") },
    check = function(run)
        for _, lead in run.results("compare") do
            assert(lead <= 0 or not run.clean, `the view is {lead} behind`)
        end
    end,
})

story("a record that fails undoes its counts and its sends", {
    scripts = { press = [[
        function M.print(self, event)
            world.call("far:desk", "next")
            self.state.printed += 1
            world.send("sea:desk", "next")
            world.emit("printed")
            self.state.ink -= if event.args % 2 == 0 then nil else 1
            return true
        end]] },
    objects = { { "town:press", "press", { printed = 0, ink = 10 } } },
    requests = { each("town:press", "print"), each("town:press", "print") },
    errors = { "script_error" },
    check = function(run)
        local press = state("town:press")
        run.reaches(press.printed, 4)
        expect({ 10 - press.ink, state("sea:desk").n }, { press.printed, press.printed })
        for _, request in run.requests do
            assert(request.ok or request.result.code ~= "script_error" or request.result.had_effect, "the call is not owned up to")
        end
    end,
})

story("a price that is doubled and raised follows some order", {
    scripts = { sign = [[
        function M.double(self)
            world.call("far:desk", "quote")
            self.state.price *= 2
            self.state.trail ..= "d"
        end
        function M.raise(self)
            world.write("sea:desk", { add = { n = 1 } })
            self.state.price += 1
            self.state.trail ..= "r"
        end
        function M.cap(self) self.state.price = math.min(self.state.price, 5); self.state.trail ..= "c" end]] },
    objects = { { "fair:sign", "sign", { price = 1, trail = "" } } },
    requests = { each("fair:sign", "double"), each("fair:sign", "raise"), each("fair:sign", "cap") },
    check = function(run)
        local price, sign = 1, state("fair:sign")
        for step in sign.trail:gmatch(".") do
            price = if step == "d" then price * 2 elseif step == "r" then price + 1 else math.min(price, 5)
        end
        expect(sign.price, price)
        run.reaches(#sign.trail, 12)
    end,
})

story("a census of the whole state sees no handler half done", {
    scripts = { pots = [[
        function M.pour(self, event)
            local from, to = "p" .. event.args, "p" .. event.args + 1
            self.state[from] = (self.state[from] or 0) - 1
            world.call("far:desk", "quote")
            self.state[to] = (self.state[to] or 0) + 1
        end
        local function total(fields)
            local sum = 0
            for _, amount in fields do sum += amount end
            return sum
        end
        function M.census(self) return total(self.state) end
        function M.copy(self) return total(table.clone(self.state)) end
        function M.mirror(self) return total(world.read(self.id).state) end]] },
    objects = { { "shed:pots", "pots", {} } },
    requests = { each("shed:pots", "pour"), each("shed:pots", "census"), each("shed:pots", "copy"), each("shed:pots", "mirror") },
    check = function(run)
        for _, name in { "census", "copy", "mirror" } do
            for _, sum in run.results(name) do
                assert(sum == 0 or not run.clean, `{name} saw {sum}`)
            end
        end
    end,
})

story("a sealed bid is recorded through a closure", {
    scripts = { sale = [[
        local function attempt(action, record)
            local result = action()
            record(result)
        end
        function M.bid(self, event)
            if event.args <= self.state.best then return end
            attempt(function() return world.call("far:desk", "next") end, function()
                self.state.best = event.args
                table.insert(self.state.history, event.args)
            end)
        end
        function M.shout(self, event)
            if event.args + 0.5 > self.state.best then
                world.write("sea:desk", { add = { n = 1 } })
                self.state.best = event.args + 0.5
                table.insert(self.state.history, self.state.best)
            end
        end]] },
    objects = { { "hall:sale", "sale", { best = 0, history = {} } } },
    requests = { each("hall:sale", "bid"), each("hall:sale", "shout") },
    check = function(run)
        crowd.rising(state("hall:sale").history)
        run.reaches(state("hall:sale").best, 4.5)
    end,
})
