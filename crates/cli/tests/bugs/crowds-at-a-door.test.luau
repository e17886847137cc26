-- 60 visitors come to a door, 10 ms apart and 40 ms away. It counts each one's keys, waits for it, and counts it.

local KEY = 'assert(world.count(event.avatar, "key") > 0)'
local WRITE = "world.write(event.avatar, { add = { visits = 1 } })"

local function rush(code: string)
    sim.deploy("door", `return \{ greet = function() end, touch = function(self, event) {code} end }`)
    sim.spawn("near:door", { script = "door", state = { entered = 0 } })
    sim.spawn("near:switch", { state = { on = true, tick = 0 } })
    for number = 1, 60 do
        sim.spawn(`sea:visitor{number}`, { script = "door", items = { key = 1 } })
    end
    sim.slow("sea:visitor1", 40)
    for number = 1, 60 do
        sim.write("near:switch", { add = { tick = 1 } })
        sim.start("near:door", "touch", { avatar = `sea:visitor{number}` })
        sim.advance(10)
    end
    sim.advance(500)
    local served = sim.get("near:door").state.entered
    assert(served == 60, `only {served} were served`)
end

test("visitors go side by side through a door that writes to them", function()
    rush(`{KEY}; {WRITE}; self.state.entered += 1`)
end)

test("and through one that calls them", function()
    rush(`{KEY}; world.call(event.avatar, "greet"); self.state.entered += 1`)
end)

test("and through one that reads a switch", function()
    rush(`assert(world.read("near:switch").state.on); {WRITE}; self.state.entered += 1`)
end)

test("and through one that also counts their keys, and calls them", function()
    rush(`{KEY}; assert(world.read("near:switch").state.on); world.call(event.avatar, "greet"); self.state.entered += 1`)
end)

test("and through one that reads a field which keeps changing", function()
    rush(`assert(world.read("near:switch").state.tick); {WRITE}; self.state.entered += 1`)
end)

-- A slow visitor's handler has its view, and waits. A quick one's then comes by a newer price, and waits too.
for name, case in
    {
        ["a newer view"] = { change = "near:board" },
        ["a newer view of the same avatar"] = { change = "near:ada", look = "price += world.read(event.avatar).state.price - 1" },
        ["a read after its wait"] = {
            quick = 'world.write("far:log", { add = { n = 1 } }); price = world.read("near:board").state.price',
            later = "near:board",
        },
        ["a field that has been set during its wait"] = {
            quick = 'world.write("far:log", { add = { n = 1 } }); price = self.state.seen',
            later = "near:door",
        },
        ["a call's result"] = { quick = 'price = world.call("near:quoter", "quote")' },
        ["its own write"] = { quick = 'price = 2; world.write("near:board", { set = { price = price } })' },
    }
do
    test(`a door that shares a field does not overwrite a record of {name}`, function()
        local look = `local price = world.read("near:board").state.price; {case.look or "local _"}`
        local quick = case.quick or 'world.write("near:log", { add = { n = 1 } })'
        sim.deploy("door", `return \{\z
            slow = function(self, event) {look}; world.write("sea:log", \{ add = \{ n = 1 } }); self.state.price = price end,\z
            quick = function(self, event) {look}; {quick}; self.state.price = price end }`)
        sim.spawn("near:door", { script = "door" })
        for _, id in { "near:board", "near:ada", "near:log", "far:log", "sea:log" } do
            sim.spawn(id, { state = { price = 1 } })
        end
        sim.deploy("quoter", "return { quote = function() return 2 end }")
        sim.spawn("near:quoter", { script = "quoter" })
        sim.slow("sea:log", 400)
        sim.slow("far:log", 100)
        local first = sim.start("near:door", "slow", { avatar = "near:ada" })
        sim.advance(100)
        if case.change then
            sim.write(case.change, { set = { price = 2 } })
        end
        local second = sim.start("near:door", "quick", { avatar = "near:ada" })
        if case.later then
            sim.advance(20)
            sim.write(case.later, { set = if case.later == "near:door" then { seen = 2 } else { price = 2 } })
        end
        sim.wait(second)
        sim.wait(first)
        expect(sim.get("near:door").state.price, 2)
    end)
end
