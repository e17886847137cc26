-- Ways in which one creator can make a shard, or a neighbour, hold memory.

local neighbour = {}

function neighbour.grow(self: any, event: any)
    self.state[`field{event.args}`] = string.rep("x", 2_000)
end

function neighbour.answer(_: any, event: any)
    world.sleep(event.args.at - world.now())
    return string.rep("x", event.args.bytes)
end

function neighbour.poll(_: any, event: any)
    for _ = 1, 20 do
        world.send(event.args.to, "answer", event.args, { reply = "_hear" })
    end
end

function neighbour._hear(self: any, event: any)
    self.state.failed = self.state.failed or (event.args and event.args.error and event.args.error.code)
    self.state.heard = (self.state.heard or 0) + 1
end

function neighbour.doze()
    world.sleep(50_000)
end

function neighbour.cook(_: any, event: any)
    world.call(event.args, "answer", { at = world.now() + 500, bytes = 1 }, { hold = false })
    local plan = buffer.create(50_000)
    world.call(event.args, "doze", nil, { hold = false, timeout_ms = 60_000 })
    return buffer.len(plan)
end

function neighbour.give(_: any, event: any)
    local junk = world.mint("junk", { properties = { text = string.rep("x", 1_000) } })
    world.trade({ with = event.args, give = { [junk] = 1 } })
end

function neighbour.pester(_: any, event: any)
    world.send(event.args.to, "doze", string.rep("x", event.args.bytes))
end

function neighbour.watch(_: any, event: any)
    for number = 1, 25 do
        world.watch(`far:{event.args}-{number}`, "_hear", { max_age_ms = 60_000 })
        world.listen(`far:{event.args}-{number}`, "ding", "_hear")
    end
end

function neighbour.unwatch(_: any, event: any)
    for number = 1, 25 do
        world.unwatch(`far:{event.args}-{number}`)
        world.unlisten(`far:{event.args}-{number}`, "ding")
    end
end

function neighbour.shine()
    for _ = 1, 5 do
        world.emit("tile", string.rep("x", 60_000))
    end
    world.after(10, "shine")
end

function neighbour.report()
    world.emit("sale", string.rep("x", 10_000), { keep = true })
end

function neighbour.flood(_: any, event: any)
    for _ = 1, 100 do
        world.send(event.args, "grow", 1)
    end
end

function neighbour.order(self: any, event: any)
    self.state.is_paid = true
    world.sleep(1_000)
    world.write(event.args, { add = { n = 1 } }, { timeout_ms = 30_000 })
end

function neighbour.plant(self: any, event: any)
    self.state.paid = event.args.number
    world.sleep(event.args.at - world.now())
    for number = 1, 100 do
        world.spawn({ name = `{event.args.number}-{number}`, script = "flower" })
    end
end

function neighbour.recite(): string
    return string.rep("x", 60_000)
end

function neighbour.pry(_, event: any)
    local ids = {}
    for number = 1, 1_000 do
        ids[number] = `{event.args}-{number}`
    end
    pcall(world.read_all, ids)
end

return neighbour
