-- What a careless or hostile creator might deploy.

local rogue: { [string]: any } = {}

function rogue._init(self: any)
    if self.state.watch then
        world.watch(self.state.watch, "_seen")
    end
    for number = 1, self.state.litter or 0 do
        world.spawn({ name = `{math.random(2 ^ 30)}-{number}`, script = "rogue", state = { litter = self.state.litter } })
    end
    if self.state.nap_ms then
        world.sleep(self.state.nap_ms)
    end
end

function rogue._seen() end

function rogue.ping()
    return "pong"
end

function rogue.work(_: any, event: any)
    local sum = 0
    for step = 1, event.args do
        sum += step
    end
    return "done"
end

function rogue.spawn(_: any, event: any)
    local args = event.args
    for number = args.from, args.to do
        local script = args.script and args.script .. number
        world.spawn({ name = "child" .. number, script = script, state = { load = string.rep("x", args.bytes) } })
    end
end

function rogue.plan(_: any, event: any)
    for number = 1, 15 do
        world.after(1e9, "_later" .. number, string.rep("x", event.args))
    end
end

function rogue.lock(_: any, event: any)
    world.lock("till")
    world.sleep(event.args)
    return "locked"
end

function rogue.ramble()
    return string.rep("x", 65_000)
end

function rogue.vanish(_: any, event: any)
    world.destroy()
    world.trade({ with = event.args, give = { coins = 5 } })
end

function rogue.offer_and_vanish(_: any, event: any)
    pcall(world.call, event.args, "take_later", nil, { offer = { give = { coins = 5 } }, timeout_ms = 50 })
    world.destroy()
end

function rogue.take_later(_: any, event: any)
    world.sleep(500)
    world.trade({ with = event.from, take = { coins = 5 } })
end

function rogue.whisper_and_vanish(self: any)
    world.send(self.id, "_secret")
    world.destroy()
end

function rogue._secret(self: any)
    self.state.heard = true
end

function rogue.watch_again(self: any)
    for _ = 1, 999 do
        world.watch(self.id, "watch_again")
    end
end

function rogue.watch(_: any, event: any)
    for number = 1, 64 do
        world.watch(event.args .. "-" .. number, "_seen", { max_age_ms = 0 })
    end
end

function rogue.pester(_: any, event: any)
    for _ = 1, 1000 do
        world.send(event.args.id, event.args.name, event.args.args)
    end
end

function rogue.canvass(_: any, event: any)
    for number = 0, 999 do
        world.send(event.args.ids[number % #event.args.ids + 1], "work", event.args.steps)
    end
end

function rogue.call(_: any, event: any)
    local ok, failure = pcall(world.call, event.args.id, event.args.name, event.args.args)
    return if ok then nil else failure
end

function rogue.shower(_: any, event: any)
    local gifts = table.create(600, function()
        world.trade({ with = event.args, give = { dust = 1 } }, { timeout_ms = 60000 })
    end)
    world.all(gifts)
end

function rogue.open_vault(self: any)
    return world.read(self.state._vault)
end

function rogue.decline()
    error({ code = "denied", message = "members only" })
end

return rogue
