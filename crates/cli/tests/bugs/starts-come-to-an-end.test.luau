-- A start succeeds once its cause is mended.

local function upgrade_portals(upgrade: string)
    local where = "where = function(self) return self.id end"
    sim.deploy("portal", `return \{ {where} }`)
    sim.spawn("east:portal", { script = "portal", state = { twin = "west:portal" } })
    sim.spawn("west:portal", { script = "portal", state = { twin = "east:portal" } })
    sim.deploy("portal", `return \{ state_version = 2, {where}, _upgrade = function(self) {upgrade} end }`)
    sim.advance(500)
end

for _, options in { "nil", "{ hold = false }" } do
    test(`two upgrades that call each other with {options} are parted, and both end`, function()
        upgrade_portals(`self.state.has_heard = pcall(world.call, self.state.twin, "where", nil, {options})`)
        expect(sim.send("east:portal", "where"), "east:portal")
        expect(sim.send("west:portal", "where"), "west:portal")
        expect(sim.get("east:portal").state.has_heard, not sim.get("west:portal").state.has_heard)
    end)
end

test("if they do not catch the conflict, the earlier script opens them again", function()
    upgrade_portals('world.call(self.state.twin, "where")')
    expect_error("conflict", sim.send, "east:portal", "where")
    sim.deploy("portal", "return { where = function() return 1 end }")
    sim.advance(1000)
    expect({ sim.send("east:portal", "where"), sim.send("west:portal", "where") }, { 1, 1 })
end)

test("an _init that loses a race for a version begins anew", function()
    sim.deploy("locker", [[return {
        _init = function(self)
            local desk = world.read("town:desk", { fresh = true })
            world.write(desk.id, { set = { last = desk.state.last + 1 }, if_version = desk.version })
            self.state.number = desk.state.last + 1
        end,
    }]])
    sim.deploy("maker", [[return { make = function()
        for at = 1, 3 do
            world.spawn({ name = `locker{at}`, script = "locker" })
        end
    end }]])
    sim.spawn("town:desk", { state = { last = 0 } })
    sim.spawn("gym:maker", { script = "maker" })
    sim.send("gym:maker", "make")
    sim.advance(20000)
    local numbers = {}
    for at = 1, 3 do
        numbers[at] = sim.get(`gym:locker{at}`).state.number or 0
    end
    table.sort(numbers)
    expect(numbers, { 1, 2, 3 })
end)

test("an _init whose only call named a wrong object is mended by a write", function()
    sim.deploy("pet", [[return { _init = function(self) world.call(self.state.home, "enter") end, ping = function() end }]])
    sim.deploy("home", "return { enter = function() end }")
    sim.spawn("town:home", { script = "home" })
    sim.spawn("hill:pet", { script = "pet", state = { home = "town:hoem" } })
    expect_error("not_found", sim.send, "hill:pet", "ping")
    sim.write("hill:pet", { set = { home = "town:home" } })
    sim.send("hill:pet", "ping")
end)

test("an error in one branch of an _init is not saved with another branch's call", function()
    sim.deploy("smith", "return { cut = function(self) self.state.keys += 1 end }")
    sim.deploy("door", [[return {
        _init = function(self)
            self.state.colour = world.all({
                function() return world.read("house:wall").state.colour end,
                function() world.call("town:smith", "cut") end,
            })[1]
        end,
        colour = function(self) return self.state.colour end,
    }]])
    sim.spawn("town:smith", { script = "smith", state = { keys = 0 } })
    sim.spawn("house:door", { script = "door" })
    expect_error("not_found", sim.send, "house:door", "colour")
    sim.spawn("house:wall", { state = { colour = "red" } })
    expect({ sim.send("house:door", "colour"), sim.get("town:smith").state.keys }, { "red", 1 })
end)

test("a callee of an _init that repeats its own call under the same key does not wait for itself", function()
    sim.deploy("echo", [[
        local function call(self) return world.call(self.id, "again", nil, { key = "once" }) end
        return {
            _init = function(self) self.state.code = call(self) end,
            again = function(self) return select(2, pcall(call, self)).code end,
        }
    ]])
    sim.spawn("cave:echo", { script = "echo" })
    sim.advance(500)
    expect(sim.get("cave:echo").state.code, "conflict")
end)
