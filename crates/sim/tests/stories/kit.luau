--!nonstrict
-- The handlers that the scripted stories need.

local kit = {}

function kit.buy(self: any, event: any)
    if world.count(self.id, "apple") == 0 then
        return "sold out"
    end
    world.trade({ with = event.avatar, take = { coins = 10 }, give = { apple = 1 } })
    return if event.args == "and count" then (world.count(event.avatar, "coins")) else "enjoy"
end

function kit.give(_: any, event: any)
    world.trade({ with = event.args.to, give = event.args.items })
end

function kit.read(_: any, event: any)
    return world.read(event.args.id, event.args.opts).state.n
end

function kit.read_later(self: any, event: any)
    world.sleep(10)
    return kit.read(self, event)
end

function kit.look_twice(_: any, event: any)
    local first = world.read(event.args.id, { fresh = true }).state.n
    if event.args.way == "sleep" then
        world.sleep(200)
    else
        world.read(event.args.far)
    end
    return { first, world.read(event.args.id, { fresh = true }).state.n }
end

function kit.count(_: any, event: any)
    return (world.count(event.args.id, event.args.item))
end

function kit.destroy()
    world.destroy()
end

function kit.add(self: any)
    self.state.n += 1
    return self.state.n
end

function kit.add_laboriously(self: any)
    for _ = 1, 1000000 do
    end
    self.state.n += 1
end

function kit.toil_and_read(self: any, event: any)
    self.state.n += 1
    for _ = 1, 3 do
        for _ = 1, 3000000 do
        end
        world.sleep(1)
    end
    local view = world.read(event.args, { timeout_ms = 10000 })
    return { as_of = world.now() - view.age_ms, n = view.state.n }
end

function kit.call(_: any, event: any)
    return world.call(event.args.id, event.args.name, nil, event.args.opts)
end

function kit.call_add(_: any, event: any)
    return world.call(event.args, "add", nil, { timeout_ms = 10000 })
end

-- The sum is left to do after the call, so only its own owner can answer.
function kit.call_and_sum(_: any, event: any)
    return world.call(event.args, "add", nil, { timeout_ms = 10000 }) + 0
end

function kit.call_or_note(self: any, event: any)
    local ok, result = pcall(world.call, event.args, "add")
    if not ok then
        self.state.trail = "failed"
    end
    return result
end

function kit.call_impatiently(_: any, event: any)
    world.call(event.args, "add_slowly", nil, { timeout_ms = 100 })
end

function kit.hold_lock(self: any, event: any)
    world.lock("till")
    self.state.trail ..= `{event.args.name} in, `
    world.sleep(event.args.ms)
    self.state.trail ..= `{event.args.name} out, `
end

function kit.add_slowly(self: any)
    local n = self.state.n
    self.state.trail ..= "began"
    world.sleep(2000)
    self.state.n = n + 1
end

local PATIENT = { timeout_ms = 10000 }

local waits = {
    read = function(other: string)
        world.read(other, PATIENT)
    end,
    count = function(other: string)
        world.count(other, "coins", PATIENT)
    end,
    items = function(other: string)
        world.items(other, PATIENT)
    end,
    read_all = function(other: string)
        world.read_all({ other, other }, PATIENT)
    end,
    write = function(other: string)
        world.write(other, { add = { n = 1 } }, PATIENT)
    end,
    call = function(other: string)
        world.call(other, "add", nil, PATIENT)
    end,
    trade = function(other: string)
        world.trade({ with = other, give = { coins = 1 } }, PATIENT)
    end,
    all = function(other: string)
        local function add()
            return world.call(other, "add", nil, PATIENT)
        end
        world.all({ add, add })
    end,
    lock = function()
        world.lock("till")
    end,
    sleep = function()
        world.sleep(1000)
    end,
}

function kit.wait_in(self: any, event: any)
    self.state.before = (self.state.before or 0) + 1
    if event.args.has_effect then
        world.sleep(1)
    end
    waits[event.args.kind](event.args.other)
    self.state.after = (self.state.after or 0) + 1
    return "finished"
end

return kit
