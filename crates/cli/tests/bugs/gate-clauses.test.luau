-- Clauses of the gate, one to a test. Each test fails if its clause is taken out: see journal/judging-the-gate.md.

local CLERK = [[return {
    dawdle = function(_, event) world.sleep(event.args) end,
    keep = function(_, event) world.sleep(event.args, { hold = true }) end,
    relay = function() world.write("far:log", { add = { n = 1 } }) end,
    nap = function() world.sleep(200, { hold = false }); return world.now() end,
    visit = function()
        local answer = world.call("near:shop", "enter")
        world.sleep(1, { hold = true })
        return answer
    end,
    stamp = function(_, event)
        world.write(event.from, { set = { n = 5 } })
        world.sleep(300)
    end,
    come_back = function(self, event)
        world.sleep(event.args)
        local seen = world.call(event.from, "enter")
        self.state.seen = seen
    end,
}]]

local function open(handlers: string)
    sim.deploy("clerk", CLERK)
    sim.deploy("shop", `local shop = \{}\nfunction shop.sold(self) return self.state.sold end\n{handlers}\nreturn shop`)
    sim.spawn("far:log")
    sim.spawn("far:clerk", { script = "clerk" })
    sim.spawn("near:shop", { script = "shop", state = { n = 0, sold = 0 } })
end

local function start(name: string, avatar: string, args: any?)
    local pending = sim.start("near:shop", name, { avatar = avatar, args = args })
    sim.advance(30)
    return pending
end

local function ask(name: string, avatar: string): any
    return sim.send("near:shop", name, { avatar = avatar })
end

local function emitted(): { string }
    local names = {}
    for index, emit in sim.emits("near:shop") do
        names[index] = emit.name
    end
    return names
end

local SELL = "function shop.sell(self) world.sleep(300, { hold = true }); self.state.sold += 1 end\n"

test("a caller that has timed out does not see its call back half done", function()
    open([[function shop.order(self)
            pcall(world.call, "far:clerk", "come_back", 0, { timeout_ms = 100 })
            return self.state.n
        end
        function shop.enter(self) self.state.n = 1; world.sleep(300, { hold = true }); self.state.n = 2 end]])
    expect(ask("order", "ada"), 2)
end)

test("a branch that holds keeps rivals out, though another sleeps", function()
    open([[function shop.sell(self)
            world.all({
                function() world.sleep(400, { hold = false }) end,
                function() self.state.sold = 1; world.sleep(200, { hold = true }); self.state.sold = 2 end,
            })
        end]])
    start("sell", "ada")
    expect(ask("sold", "bo"), 2)
end)

test("a cancel does not pass the run of its timer", function()
    open(SELL .. [[function shop.arm() world.after(0, "sell") end
        function shop.stop(self) world.cancel("sell"); return self.state.sold end]])
    start("arm", "ada")
    expect(ask("stop", "bo"), 1)
end)

test("no one passes a holder to see what its callee has written back", function()
    open([[function shop.order(self) world.call("far:clerk", "stamp"); self.state.sold = 1 end
        function shop.both(self) return { self.state.n, self.state.sold } end]])
    start("order", "ada")
    sim.advance(100)
    expect(ask("both", "bo"), { 5, 1 })
end)

test("a callee that its caller has given up on is no call back", function()
    open([[function shop.order(self)
            pcall(world.call, "far:clerk", "come_back", 200, { timeout_ms = 100 })
            self.state.n = 1
            world.sleep(400, { hold = true })
            self.state.n = 2
        end
        function shop.enter(self) return self.state.n end]])
    ask("order", "ada")
    sim.advance(200)
    expect(sim.get("far:clerk").state.seen, 2)
end)

test("a timer does not pass a holder", function()
    open(SELL .. [[function shop.arm() world.after(150, "_note") end
        function shop._note(self) self.state.n = self.state.sold end]])
    start("arm", "ada")
    ask("sell", "bo")
    sim.advance(100)
    expect(sim.get("near:shop").state.n, 1)
end)

test("an avatar does not pass its own holder, though another does", function()
    open(SELL)
    start("sell", "ada")
    expect(ask("sold", "bo"), 0)
    expect(ask("sold", "ada"), 1)
end)

for _, looks in { false, true } do
    test(`a holder that knocks is passed {if looks then "by no one once it has" else "if it has not"} looked`, function()
        open([[function shop.order(self, event)
                self.state.n += 1
                if event.args then world.now() end
                world.call("far:clerk", "relay")
                world.sleep(1, { hold = true })
            end]])
        sim.start("far:clerk", "keep", { args = 500 })
        sim.advance(30)
        sim.start("near:shop", "order", { avatar = "ada", args = looks })
        sim.advance(30)
        local began = sim.now()
        ask("sold", "bo")
        expect(sim.now() - began > 300, looks)
    end)
end

test("a client's read stays behind its event that waits for a sharer", function()
    open([[function shop.sell(self) local n = self.state.n; world.call("far:clerk", "dawdle", 200); self.state.n = n + 1 end
        function shop.add(self) self.state.n += 10 end]])
    start("sell", "ada")
    start("add", "bo")
    expect(sim.get("near:shop").state.n, 11)
end)

test("a reader that starts again keeps its place in the line", function()
    open([[function shop.order() world.call("far:clerk", "relay") end
        function shop.keep(_, event) world.sleep(event.args, { hold = true }) end]])
    sim.slow("far:clerk", 100)
    local began = sim.now()
    local order = start("order", "ada")
    start("keep", "bo", 500)
    start("keep", "cy", 800)
    sim.wait(order)
    assert(sim.now() - began < 1200, `it took {sim.now() - began} ms`)
end)

local function time_of_gift(change: any): number
    local began = sim.now()
    local gift = start("give", "ada")
    if change then
        sim.write("near:shop", change)
    end
    sim.wait(gift)
    return sim.now() - began
end

test("a draft runs again with the same random numbers, and so keeps its vote", function()
    open('function shop.give() world.trade({ with = "far:log", give = { apple = math.random(1000) } }) end')
    sim.write("near:shop", { mint = { apple = 2000 } })
    sim.slow("far:log", 80)
    local alone = time_of_gift(nil)
    local outdated = time_of_gift({ add = { n = 1 } })
    assert(outdated < alone + 40, `it took {outdated} ms, and {alone} ms alone`)
end)

test("a draft that now makes another trade does not reuse its vote", function()
    open('function shop.give(self) world.trade({ with = "far:log", give = { apple = self.state.n + 1 } }) end')
    sim.write("near:shop", { mint = { apple = 10 } })
    sim.slow("far:log", 80)
    time_of_gift({ set = { n = 2 } })
    expect(sim.get("far:log").items.apple, 3)
end)

test("a timer that is put off while its draft reads does not take effect yet", function()
    open([[function shop.arm(_, event) world.after(event.args, "_close") end
        function shop._close(self) world.read("far:log", { fresh = true }); self.state.n += 1 end]])
    sim.slow("far:log", 150)
    start("arm", "ada", 0)
    start("arm", "ada", 2000)
    sim.advance(1000)
    expect(sim.get("near:shop").state.n, 0)
    sim.advance(2000)
    expect(sim.get("near:shop").state.n, 1)
end)

test("a sharer keeps what it has checked", function()
    open([[function shop.sell(self)
            if self.state.n == 0 then world.call("far:clerk", "dawdle", 200); self.state.sold += 1 end
        end
        function shop.close(self) self.state.n = 1; return self.state.sold end]])
    start("sell", "ada")
    expect(ask("close", "bo"), 1)
end)

test("no emit passes that of a sharer that has looked", function()
    open([[function shop.sell() world.now(); world.call("far:clerk", "dawdle", 200); world.emit("first") end
        function shop.shout() world.emit("second") end]])
    start("sell", "ada")
    ask("shout", "bo")
    sim.advance(500)
    expect(emitted(), { "first", "second" })
end)

test("no read passes the count of a sharer that has looked", function()
    open('function shop.sell(self) world.now(); world.call("far:clerk", "dawdle", 200); self.state.sold += 1 end')
    start("sell", "ada")
    expect(ask("sold", "bo"), 1)
end)

test("sharers with one target take their receipts in order", function()
    open([[function shop.slow() world.call("far:clerk", "dawdle", 200); world.emit("first") end
        function shop.quick() world.call("far:clerk", "dawdle", 0); world.emit("second") end]])
    start("slow", "ada")
    start("quick", "bo")
    sim.advance(500)
    expect(emitted(), { "first", "second" })
end)

test("no count lands while a later handler holds the gate", function()
    open([[function shop.sell(self) world.call("far:clerk", "dawdle", 200); self.state.sold += 1 end
        function shop.audit(self)
            local before = self.state.sold
            world.sleep(400, { hold = true })
            return { before, self.state.sold }
        end]])
    start("sell", "ada")
    expect(ask("audit", "bo"), { 1, 1 })
end)

test("a lock's waiter parts a circle in which no letter can be refused", function()
    open([[function shop.order()
            world.lock("till", { hold = false })
            world.call("far:clerk", "nap", nil, { hold = false })
        end
        function shop.enter() local _, problem = pcall(world.lock, "till", { hold = false }); return problem.code end]])
    local began = sim.now()
    local order = start("order", "ada")
    expect(sim.send("far:clerk", "visit"), "conflict")
    sim.wait(order)
    assert(sim.now() - began < 500, `it took {sim.now() - began} ms`)
end)

test("only the first writer to a shard that is cut off holds its object", function()
    open([[function shop.order()
            world.write("far:log", { add = { n = 1 } }, { timeout_ms = 500 })
            world.sleep(1, { hold = true })
        end
        function shop.ring() world.write("far:log", { add = { n = 1 } }, { timeout_ms = 500 }) end
        function shop.clock() return world.now() > 0 end]])
    sim.cut("far:log")
    expect_error("timeout", ask, "ring", "ada")
    local order = start("order", "ada")
    local began = sim.now()
    ask("clock", "bo")
    assert(sim.now() - began < 100, `it waited {sim.now() - began} ms`)
    expect_error("timeout", sim.wait, order)
end)

test("an object that its holder has destroyed takes no goods and no write", function()
    open("function shop.close(self) world.destroy(); world.sleep(300, { hold = true }); return self.state.n end")
    sim.spawn("sea:ada", { items = { apple = 1 } })
    local close = start("close", "ada")
    expect_error("not_found", sim.transfer, { from = "sea:ada", to = "near:shop", give = { apple = 1 } })
    expect_error("not_found", sim.write, "near:shop", { set = { n = 1 } })
    expect({ sim.wait(close), sim.get("sea:ada").items.apple }, { 0, 1 })
end)

test("an offer that is withdrawn while its taker knocks is not taken", function()
    sim.deploy("broker", [[return {
        bid = function() end,
        rest = function() world.sleep(200, { hold = true }) end,
        ring = function() end,
        sell = function()
            world.trade({ with = "ada", take = { coins = 5 } })
            for _ = 1, #tostring(1) do world.call("far:broker", "ring") end
        end }]])
    sim.spawn("ada", { items = { coins = 5 } })
    sim.spawn("near:broker", { script = "broker" })
    sim.spawn("far:broker", { script = "broker" })
    sim.send("near:broker", "bid", { avatar = "ada", offer = { give = { coins = 5 }, lasts_ms = 9000 } })
    sim.start("far:broker", "rest")
    local sale = sim.start("near:broker", "sell")
    sim.advance(100)
    expect(sim.withdraw("near:broker", "ada"), true)
    expect((pcall(sim.wait, sale)), false)
    expect(sim.get("ada").items.coins, 5)
end)
