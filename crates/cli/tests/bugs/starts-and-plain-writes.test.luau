-- A start holds what it has used, as any handler does. Only a write that could mend a failed one passes it.

local function open_till(start: string, bank_ms: number, more: string?)
    sim.deploy("bank", `return \{ deposit = function(self, event) self.state.gold += event.args; world.sleep({bank_ms}) end }`)
    sim.spawn("town:bank", { script = "bank", state = { gold = 0 } })
    local source = `return \{ state_version = 2, ping = function() end, _nap = function() end, {start} = function(self)`
        .. ` world.call("town:bank", "deposit", self.state.gold); {more or ""}`
        .. ' world.emit("banked", self.state.gold); self.state.gold = 0 end }'
    local first = [[return {
        _init = function() world.after(0, "_nap") end,
        _nap = function() world.sleep(60000) end,
    }]]
    sim.deploy("till", if start == "_init" then source else first)
    sim.spawn("mall:till", { script = "till", state = { gold = 10 } })
    sim.deploy("till", source)
    sim.start("mall:till", "ping")
end

for _, start in { "_init", "_upgrade" } do
    for when, ms in { ["during its call"] = 500, ["after its call has timed out"] = 2500 } do
        test(`gold that is added to what {start} banks, {when}, is kept`, function()
            open_till(start, ms + 1000)
            sim.advance(ms)
            sim.write("mall:till", { add = { gold = 5 } })
            sim.advance(10000)
            expect({ sim.get("mall:till").state.gold, sim.get("town:bank").state.gold }, { 5, 10 })
        end)

        test(`gold that is set {when} is not overwritten by {start}`, function()
            open_till(start, ms + 1000)
            sim.advance(ms)
            sim.write("mall:till", { set = { gold = 15 } })
            sim.advance(10000)
            expect(sim.get("mall:till").state.gold, 15)
        end)
    end
end

test("a start that has failed in its own code takes no addition, and a set mends it", function()
    open_till("_init", 0, 'assert(self.state.gold == 0, "count the till");')
    sim.advance(500)
    expect_error("timeout", sim.write, "mall:till", { add = { gold = 5 } })
    expect(sim.get("mall:till").state.gold, 10)
    sim.write("mall:till", { set = { gold = 0 } })
    sim.send("mall:till", "ping")
    expect(sim.get("town:bank").state.gold, 10)
end)

test("nor does a set pass a start whose trade has met an outage", function()
    sim.spawn("isle:office")
    sim.cut("isle:office")
    open_till("_init", 0, 'world.trade({ with = "isle:office", give = { [world.mint("fee")] = 1 } });')
    sim.advance(2500)
    expect_error("timeout", sim.write, "mall:till", { set = { gold = 15 } })
end)

test("a child's _init may call its parent, while that waits to add to the child", function()
    sim.deploy("kid", [[return { _init = function(self) self.state.n = 0; world.call("home:parent", "join") end }]])
    sim.deploy("parent", [[return {
        go = function(self)
            self.state.kids += 1
            local kid = world.spawn({ name = "kid", script = "kid" })
            world.sleep(100, { hold = true })
            world.write(kid, { add = { n = 5 } })
            self.state.done = self.state.kids
        end,
        join = function(self) return self.state.kids end,
    }]])
    sim.spawn("home:parent", { script = "parent", state = { kids = 0 } })
    sim.send("home:parent", "go")
    expect(sim.get("home:kid").state.n, 5)
end)

for _, call in { 'world.call("town:market", "register")', 'pcall(world.call, "town:market", "register")' } do
    test(`a callee's view keeps no write out of a start that waits at {call}`, function()
        sim.deploy("market", [[return { register = function(_, event)
            if not world.read(event.from, { fresh = true }).state.approved then
                error({ code = "overloaded", message = "not yet" })
            end
        end }]])
        sim.deploy("stall", `return \{ ping = function() end, _init = function(self) self.state.tries += 1; {call} end }`)
        sim.spawn("town:market", { script = "market" })
        sim.spawn("quay:stall", { script = "stall", state = { tries = 0 } })
        sim.advance(3000)
        expect_error("timeout", sim.write, "quay:stall", { set = { tries = 7 } })
        sim.write("quay:stall", { set = { approved = true } })
        sim.send("quay:stall", "ping")
        expect(sim.get("quay:stall").state.tries, 1)
    end)
end
