-- A new owner gives a handler the answers and the locks that the last one would have.

test("a call that was answered in time does not time out under the next owner", function()
    sim.deploy("shop", [[return {
        order = function(self, event)
            local number = world.call(event.args.from, "take", nil, { timeout_ms = event.args.timeout_ms })
            table.insert(self.state.orders, number)
        end,
        take = function(self)
            world.sleep(self.state.takes_ms, { hold = true })
            return self.state.number
        end,
    }]])
    sim.spawn("mall:shop", { script = "shop", state = { orders = {} } })
    sim.spawn("hill:depot", { script = "shop", state = { takes_ms = 6000, number = 1 } })
    sim.spawn("dock:depot", { script = "shop", state = { takes_ms = 0, number = 2 } })
    sim.start("mall:shop", "order", { args = { from = "hill:depot", timeout_ms = 20000 } })
    sim.advance(300)
    sim.start("mall:shop", "order", { args = { from = "dock:depot" } })
    sim.advance(3000)
    sim.crash("mall:shop")
    sim.advance(10000)
    expect(sim.get("mall:shop").state.orders, { 1, 2 })
end)

test("nor does the first of a paid handler's many reads", function()
    sim.deploy("surveyor", [[return { survey = function(self, event)
        world.trade({ with = event.avatar, take = { coins = 10 } })
        for _ = 1, 100 do
            world.read("land:plot", { fresh = true })
        end
        world.trade({ with = event.avatar, give = { map = 1 } })
    end }]])
    sim.spawn("town:surveyor", { script = "surveyor", items = { map = 1 } })
    sim.spawn("land:plot")
    sim.spawn("ada", { items = { coins = 10 } })
    sim.slow("land:plot", 50)
    sim.start("town:surveyor", "survey", { avatar = "ada", offer = { give = { coins = 10 } } })
    sim.advance(3000)
    sim.crash("town:surveyor")
    sim.advance(20000)
    expect(sim.get("ada").items, { map = 1 })
end)

test("a lock's waiters keep the order in which they asked", function()
    sim.deploy("booth", [[return {
        occupy = function() world.lock("booth"); world.sleep(8000) end,
        visit = function(self, event)
            world.sleep(1000 - 300 * event.args)
            world.lock("booth")
            table.insert(self.state.served, event.args)
        end,
    }]])
    sim.spawn("fair:booth", { script = "booth", state = { served = {} } })
    sim.start("fair:booth", "occupy")
    for guest = 1, 3 do
        sim.start("fair:booth", "visit", { args = guest })
    end
    sim.advance(2000)
    sim.crash("fair:booth")
    sim.advance(10000)
    expect(sim.get("fair:booth").state.served, { 3, 2, 1 })
end)

local GATE = [[return {
    go = function()
        world.send("park:gate", "open", nil, { reply = "_opened" })
        world.send("park:gate", "close")
    end,
    open = function(self)
        if world.read("town:office", { fresh = true }) and self.state.audits >= 0 then
            world.call("town:office", "note", nil, { timeout_ms = 20000 })
            table.insert(self.state.moves, "open")
        end
    end,
    _opened = function() end,
    close = function(self) table.insert(self.state.moves, "close") end,
    count = function(self) self.state.audits += 1 end,
    note = function(self) self.state.last = "note" end,
    audit = function(self)
        self.state.last = "audit"
        world.sleep(2500, { hold = true })
        world.call("park:gate", "count", nil, { timeout_ms = 20000 })
        self.state.last = "audited"
    end,
}]]

for whose, open_and_close in
    {
        ["sender's next send"] = function()
            sim.send("hill:lever", "go")
        end,
        ["avatar's next event"] = function()
            sim.start("park:gate", "open", { avatar = "ada" })
            sim.start("park:gate", "close", { avatar = "ada" })
        end,
    }
do
    test(`a reader that starts again under a new owner stays ahead of its {whose}`, function()
        sim.deploy("gate", GATE)
        for _, id in { "park:gate", "town:office", "hill:lever" } do
            sim.spawn(id, { script = "gate", state = { audits = 0, moves = {} } })
        end
        sim.start("town:office", "audit")
        sim.advance(100)
        open_and_close()
        sim.advance(500)
        sim.crash("park:gate")
        sim.advance(10000)
        expect(sim.get("park:gate").state.moves, { "open", "close" })
    end)
end
