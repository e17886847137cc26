-- Each handler's result, or its notes at the sleep, is a fact of the record.
local sampler = {}

local function names(library)
    local found = {}
    for name in library do
        table.insert(found, tostring(name))
    end
    return table.concat(found, " ")
end

-- A handler that used a new builtin could not be replayed by the older build.
function sampler.builtins()
    local found = {}
    for _, library in { world, bit32, buffer, math, string, table, utf8, vector } do
        table.insert(found, names(library))
    end
    return found
end

function sampler.order(self)
    local ties = { "bb", "a", "cc", "d", "ee", "f" }
    table.sort(ties, function(one, other)
        return #one < #other
    end)
    return { names({ [1] = 0, z = 1, a = 2, [7.5] = 3, [true] = 4 }), names(self.state), ties }
end

function sampler.numbers()
    local drawn = { math.random(), math.random(1e9) }
    math.randomseed(7)
    return { drawn, math.random(1e9), tostring(0.1 + 0.2), string.format("%5.2g", 1e21), math.noise(0.3, 0.4) }
end

-- A script can catch an error and go by its words.
function sampler.errors()
    local _, ours = pcall(world.after, "soon", "order")
    local _, luaus = pcall(string.rep)
    return { tostring(ours), tostring(luaus) }
end

function sampler.reads(self)
    local views = world.read_all({ "ann", "bo" })
    self.state.seen = world.read("ann", { fresh = true }).state.n + views[2].state.n + world.count("ann", "coins")
    self.state.at = world.now() + self.state.n + math.random(9)
    self.state.place = vector.create(1, 2.5, 3)
    world.sleep(10)
end

function sampler.changes()
    world.write("ann", { set = { on = false }, add = { n = 1 } })
    world.call("r:bell", "ring", { times = 2 })
    world.send("r:bell", "ring", 3)
    world.trade({ with = "ann", give = { apple = 1 }, take = { coins = 3 } })
    world.spawn({ name = "child" })
    world.burn("bo/potion", 1)
    world.emit("rang", { 1, 2 })
    world.sleep(10)
end

function sampler.plans()
    world.after(5, "order", { 1 })
    world.every(1000, "numbers")
    world.cancel("numbers")
    world.watch("ann", "order")
    world.listen("r:bell", "rang", "order")
    world.sense("order", vector.create(0, 0, 0), 5)
    world.lock("door")
    world.sleep(10)
end

return sampler
