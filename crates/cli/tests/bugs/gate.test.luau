-- The gate's rules that the model does not cover, and the callee's view of its caller.

local CLERK = [[return {
    note = function() end,
    dawdle = function(_, event) world.sleep(event.args) end,
    relay = function() world.write("far:log", { add = { n = 1 } }) end,
    stall = function() world.sleep(1000); world.write("far:log", { add = { n = 1 } }) end,
    peek = function(_, event)
        local n = world.read(event.from, event.args).state.n
        world.sleep(200)
        return n
    end,
    pass_on = function(_, event) return world.call("sea:clerk", "peek_at", event.from) end,
    peek_at = function(_, event)
        local n = world.read(event.args).state.n
        world.sleep(200)
        return n
    end,
    knock = function(_, event) return world.call(event.from, "enter") end,
}]]

local function open(handlers: string)
    sim.deploy("clerk", CLERK)
    sim.deploy("shop", `local shop = \{}\nlocal seats = world.store("seats")\n{handlers}\nreturn shop`)
    sim.spawn("far:log")
    for _, id in { "far:clerk", "sea:clerk", "sky:clerk" } do
        sim.spawn(id, { script = "clerk" })
    end
    sim.spawn("near:shop", { script = "shop", state = { n = 0, sold = 0, other = 0 } })
end

local function time_of(...): number
    local began = sim.now()
    sim.send(...)
    return sim.now() - began
end

for name, call in
    {
        ["a view"] = 'world.call("far:clerk", "peek")',
        ["a fresh view"] = 'world.call("far:clerk", "peek", { fresh = true })',
        ["a view by its callee's callee"] = 'world.call("far:clerk", "pass_on")',
    }
do
    for _, crashes in { false, true } do
        test(`no one passes {name} of a caller{if crashes then ", under a new owner either" else ""}`, function()
            open(`function shop.bump(self) local n = {call}; self.state.n = n + 1 end\n`
                .. "function shop.add(self) self.state.n += 1 end")
            local bump = sim.start("near:shop", "bump")
            sim.advance(100)
            if crashes then
                sim.crash("near:shop")
            end
            sim.send("near:shop", "add")
            sim.wait(bump)
            expect(sim.get("near:shop").state.n, 2)
        end)
    end
end

test("a plain write waits for a callee's view of its caller, and lands last", function()
    open('function shop.bump(self) local n = world.call("far:clerk", "peek"); self.state.n = n + 1 end')
    local bump = sim.start("near:shop", "bump")
    sim.advance(100)
    sim.write("near:shop", { add = { n = 10 } })
    sim.wait(bump)
    expect(sim.get("near:shop").state.n, 11)
end)

local TOLL = [[
    function shop.toll(self, event) world.call(event.args.to, "dawdle", event.args.ms); self.state.sold += 1 end
    function shop.audit(self)
        local sold = self.state.sold
        world.call("sea:clerk", "relay")
        return self.state.sold - sold
    end]]

test("a steady stream of sharers does not keep out a handler that needs the gate", function()
    open(TOLL)
    local audit, began, took
    for ms = 1, 2000, 5 do
        sim.start("near:shop", "toll", { args = { to = "far:clerk", ms = 100 } })
        if ms == 501 then
            audit, began = sim.start("near:shop", "audit"), sim.now()
        end
        sim.advance(5)
        took = took or (audit and sim.get("far:log").state.n and sim.now() - began)
    end
    expect(sim.wait(audit), 0)
    assert(took and took < 300, `it took {took} ms`)
end)

test("a steady stream of declared writes does not keep out a read of their target", function()
    open([[function shop.ring() world.write("far:log", { add = { n = 1 } }) end
        function shop.look() local n = world.read("far:log").state.n; world.emit("seen", n) end]])
    sim.slow("far:log", 40)
    for tick = 1, 200 do
        sim.start("near:shop", "ring")
        if tick == 20 then
            sim.start("near:shop", "look", { avatar = "ada" })
        end
        sim.advance(5)
    end
    local seen = sim.emits("near:shop")
    expect(#seen == 1 and seen[1].data >= 20, true)
end)

test("a handler that waits for an overdue sharer holds up other sharers only briefly", function()
    open(TOLL)
    local stuck = sim.start("near:shop", "toll", { avatar = "ada", args = { to = "sky:clerk", ms = 1500 } })
    sim.advance(20)
    local audit = sim.start("near:shop", "audit", { avatar = "bo" })
    sim.advance(20)
    local ms = time_of("near:shop", "toll", { avatar = "cy", args = { to = "far:clerk", ms = 0 } })
    assert(ms > 150 and ms < 300, `it took {ms} ms`)
    expect(time_of("near:shop", "toll", { avatar = "cy", args = { to = "far:clerk", ms = 0 } }) < 50, true)
    sim.wait(stuck)
    expect(sim.wait(audit), 0)
end)

for name, call in
    {
        ["a call that holds"] = 'world.call("sea:clerk", "relay", nil, { timeout_ms = 100 })',
        ["a read of the target"] = 'world.read("far:clerk", { timeout_ms = 100 })',
        ["a trade with the target"] = 'world.trade({ with = "far:clerk", give = { apple = 1 } }, { timeout_ms = 100 })',
    }
do
    test(`{name} waits for a declared call, and then has all of its timeout`, function()
        open([[function shop.slow() world.call("far:clerk", "dawdle", 1500) end]]
            .. `\nfunction shop.try(self) self.state.n += 1; return (pcall(function() return {call} end)) end`)
        sim.write("near:shop", { mint = { apple = 1 } })
        local slow = sim.start("near:shop", "slow", { avatar = "ada" })
        sim.advance(20)
        local began = sim.now()
        expect(sim.send("near:shop", "try", { avatar = "bo" }), true)
        expect(sim.now() - began >= 1480 and sim.now() - began < 1580, true)
        sim.wait(slow)
        sim.advance(500)
        local shop = sim.get("near:shop")
        expect({ shop.state.n, shop.items.apple == nil }, { 1, name == "a trade with the target" })
        expect(sim.get("far:clerk").items.apple == 1, name == "a trade with the target")
        expect(sim.get("far:log").state.n or 0, if name == "a call that holds" then 1 else 0)
    end)
end

test("a call's timeout runs from the end of the declared call that it waited for", function()
    open([[function shop.slow() world.call("far:clerk", "dawdle", 1500) end
        function shop.try(self)
            self.state.n += 1
            local _, it = pcall(function() return world.call("sea:clerk", "stall", nil, { timeout_ms = 100 }) end)
            return it.code
        end]])
    local slow = sim.start("near:shop", "slow", { avatar = "ada" })
    sim.advance(20)
    local began = sim.now()
    expect(sim.send("near:shop", "try", { avatar = "bo" }), "timeout")
    expect(sim.now() - began >= 1580 and sim.now() - began < 1650, true)
    sim.wait(slow)
end)

test("a wait for a holder does not count towards a call's timeout", function()
    open([[function shop.hold(self) self.state.n += 1; world.sleep(1000, { hold = true }) end
        function shop.ask(self) world.call("sea:clerk", "relay", nil, { timeout_ms = 100 }); return self.state.n end]])
    sim.start("near:shop", "hold", { avatar = "ada" })
    sim.advance(20)
    expect(sim.send("near:shop", "ask", { avatar = "bo" }), 1)
end)

test("only the first caller of a shard that is cut off holds its object", function()
    open([[function shop.order(self) self.state.n = world.call("far:clerk", "relay", nil, { timeout_ms = 500 }) end
        function shop.clock() return world.now() > 0 end]])
    sim.cut("far:clerk")
    expect_error("timeout", sim.send, "near:shop", "order")
    local second = sim.start("near:shop", "order", { avatar = "ada" })
    sim.advance(20)
    expect(time_of("near:shop", "clock", { avatar = "bo" }) < 20, true)
    expect_error("timeout", sim.wait, second)
    sim.heal()
    sim.advance(3000)
    sim.send("near:shop", "order")
end)

test("no send passes a holder's write to the same object, though one to another does", function()
    open([[function shop.open(self)
            world.write("far:sign", { set = { open = true } })
            world.sleep(300, { hold = true })
            self.state.open = true
        end
        function shop.close(self, event) self.state.open = false; world.send(event.args, "show", false) end
        function shop.show(self, event) self.state.open = event.args end]])
    sim.spawn("far:sign", { script = "shop" })
    sim.spawn("sea:sign", { script = "shop" })
    local opening = sim.start("near:shop", "open", { avatar = "ada" })
    sim.advance(100)
    expect(time_of("near:shop", "close", { avatar = "bo", args = "sea:sign" }) < 20, true)
    sim.wait(opening)
    opening = sim.start("near:shop", "open", { avatar = "ada" })
    sim.advance(100)
    sim.send("near:shop", "close", { avatar = "bo", args = "far:sign" })
    sim.wait(opening)
    sim.advance(100)
    expect(sim.get("far:sign").state.open, sim.get("near:shop").state.open)
end)

test("a holder destroys its object, though a buyer who waits for it has a vote", function()
    open([[function shop.buy(self, event) world.trade({ with = event.avatar, take = { coins = 1 } }); self.state.sold += 1 end
        function shop.close(self) self.state.sold = 0; world.sleep(150, { hold = true }); world.destroy() end]])
    sim.spawn("sea:ada", { items = { coins = 1 } })
    sim.slow("sea:ada", 20)
    local buy = sim.start("near:shop", "buy", { avatar = "sea:ada", offer = { give = { coins = 1 } } })
    sim.send("near:shop", "close")
    expect_error("not_found", sim.wait, buy)
    expect(sim.get("sea:ada").items.coins, 1)
end)

test("two that call each other first, and whose callees read their callers, are both served", function()
    open([[function shop.strike(self, event) local dealt = world.call(event.args, "hit"); self.state.n += dealt end
        function shop.hit(self, event) world.read(event.from); self.state.other += 1; return 1 end]])
    sim.spawn("far:shop", { script = "shop", state = { n = 0, other = 0 } })
    sim.slow("far:shop", 20)
    for _ = 1, 5 do
        local one = sim.start("near:shop", "strike", { args = "far:shop" })
        sim.wait(sim.start("far:shop", "strike", { args = "near:shop" }))
        sim.wait(one)
    end
    for _, id in { "near:shop", "far:shop" } do
        expect({ sim.get(id).state.n, sim.get(id).state.other }, { 5, 5 })
    end
end)

test("a stall that counts its buyer's goods after its record serves buyers side by side", function()
    open([[function shop.sell(self, event)
            world.trade({ with = event.avatar, give = { apple = 1 } })
            self.state.sold += 1
            return (world.count(event.avatar, "apple"))
        end]])
    sim.write("near:shop", { mint = { apple = 20 } })
    for index = 1, 20 do
        sim.spawn(`sea:buyer{index}`)
    end
    sim.slow("sea:buyer1", 40)
    local pending, began = {}, sim.now()
    for index = 1, 20 do
        pending[index] = sim.start("near:shop", "sell", { avatar = `sea:buyer{index}` })
    end
    for _, one in pending do
        expect(sim.wait(one), 1)
    end
    assert(sim.now() - began < 400, `they took {sim.now() - began} ms`)
end)

test("a free lock lets no one in", function()
    open([[function shop.bump(self)
            local n = self.state.n
            world.lock("till", { hold = true })
            self.state.n = n + 1
        end]])
    local pending = {}
    for index = 1, 20 do
        pending[index] = sim.start("near:shop", "bump")
    end
    for _, one in pending do
        sim.wait(one)
    end
    expect(sim.get("near:shop").state.n, 20)
end)

test("a call back that finds its lock taken gets conflict, and its caller goes on", function()
    open([[function shop.keep() world.lock("till"); world.sleep(1000) end
        function shop.enter() local _, problem = pcall(world.lock, "till"); return problem.code end
        function shop.ask() return world.call("far:clerk", "knock") end]])
    sim.start("near:shop", "keep", { avatar = "ada" })
    sim.advance(20)
    local began = sim.now()
    expect(sim.send("near:shop", "ask", { avatar = "bo" }), "conflict")
    expect(sim.now() - began < 100, true)
end)

test("a reader that has guessed wrongly at a leaf starts again, and calls once", function()
    open('function shop.ask() world.call("far:clerk", "relay"); return "done" end')
    for _ = 1, 3 do
        expect(sim.send("near:shop", "ask"), "done")
    end
    expect(sim.get("far:log").state.n, 3)
end)

test("a callee that a deploy has made call back never runs inside a caller that has let go", function()
    open([[function shop.pay(self) self.state.n += 1; world.call("far:clerk", "note") end
        function shop.enter(self) self.state.other += 1 end]])
    sim.send("near:shop", "pay")
    sim.deploy("clerk", 'return { note = function(_, event) world.call(event.from, "enter") end }')
    sim.advance(300)
    sim.send("near:shop", "pay")
    expect(sim.get("near:shop").state.other, 0)
    sim.advance(1000)
    sim.send("near:shop", "pay")
    expect(sim.get("near:shop").state.other, 1)
end)

test("a stall that reads others after its trade and its record lets go", function()
    open([[function shop.sell(self)
            world.trade({ with = "far:log", give = { apple = 1 } })
            self.state.sold += 1
            return world.read("sky:clerk", { fresh = true }).id
        end
        function shop.sold(self) return self.state.sold end]])
    sim.write("near:shop", { mint = { apple = 1 } })
    sim.slow("sky:clerk", 600)
    local sale = sim.start("near:shop", "sell", { avatar = "ada" })
    sim.advance(100)
    expect(time_of("near:shop", "sold", { avatar = "bo" }) < 20, true)
    expect({ sim.wait(sale), sim.get("near:shop").state.sold }, { "sky:clerk", 1 })
end)
