-- A retry of all that had no effect repeats no effect, and breaks no order.

for _, wait in { "", "world.sleep(10)" } do
    local function fail_to_pay_ada()
        local pay = 'world.trade({ with = event.view.state.winner, give = { coins = 10 } })'
        local init = 'function() world.watch("track:race", "_pay") end'
        sim.deploy("prize", `return \{ _init = {init}, _pay = function(self, event) {wait} {pay} end }`)
        sim.spawn("ada")
        sim.spawn("bo")
        sim.spawn("track:race", { state = { winner = "ada" } })
        sim.spawn("track:prize", { script = "prize" })
        sim.advance(500)
        sim.write("track:prize", { mint = { coins = 100 } })
    end

    test(`a watch that is retried gets the version on which it failed {wait}`, function()
        fail_to_pay_ada()
        expect(sim.retry_failed("track:prize"), 1)
        sim.advance(500)
        expect(sim.get("ada").items.coins, 10)
    end)

    for when, ms in { ["has paid"] = 1000, ["is paying"] = 150 } do
        test(`it does not get a later one again for which it {when} {wait}`, function()
            fail_to_pay_ada()
            sim.slow("bo", 300)
            sim.write("track:race", { set = { winner = "bo" } })
            sim.advance(ms)
            sim.retry_failed("track:prize")
            sim.advance(2000)
            expect(sim.get("bo").items.coins, 10)
        end)
    end
end

test("a listener does not hear a failed emit after later ones", function()
    sim.deploy("crier", [[return { cry = function(self, event) world.emit("price", event.args) end }]])
    sim.deploy("sign", [[return {
        _init = function() world.listen("town:crier", "price", "_hear") end,
        _hear = function(self, event) assert(self.state.is_lit); self.state.price = event.args.data end,
    }]])
    sim.spawn("town:crier", { script = "crier" })
    sim.spawn("town:sign", { script = "sign" })
    sim.advance(500)
    for price = 1, 2 do
        sim.send("town:crier", "cry", { args = price })
        sim.advance(100)
        sim.write("town:sign", { set = { is_lit = true } })
    end
    sim.retry_failed("town:sign")
    sim.advance(500)
    expect({ sim.get("town:sign").state.price, #sim.failed("town:sign") }, { 2, 1 })
end)

test("timers that fail beside 17 MB of failed sends share one entry, which can be retried", function()
    sim.deploy("fair", [[return {
        post = function(self) for _ = 1, 10 do world.send(self.id, "_read", string.rep("x", 56000)) end end,
        _read = function() error("unreadable") end,
        open = function() for lot = 1, 3 do world.after(100, "_close", nil, { id = lot }) end end,
        _close = function(self) self.state.closings += 1 end,
    }]])
    sim.spawn("fair:mail", { script = "fair" })
    sim.spawn("fair:auction", { script = "fair" })
    for _ = 1, 31 do
        sim.send("fair:mail", "post")
        sim.advance(200)
    end
    sim.send("fair:auction", "open")
    sim.advance(500)
    expect(#sim.failed("fair:auction"), 1)
    expect(sim.failed("fair:auction")[1].tries, 3)
    sim.write("fair:auction", { set = { closings = 0 } })
    sim.retry_failed("fair:auction")
    sim.advance(500)
    expect(sim.get("fair:auction").state.closings, 1)
end)
