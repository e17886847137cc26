-- Ways to take a shard's memory.

local pages = world.store("pages")
local hoarder = {}

function hoarder.objects(_: any, event: any)
    world.spawn({ name = "child" .. event.args, state = { load = string.rep("x", 20_000) } })
end

function hoarder.stores(_: any, event: any)
    pages:set(tostring(event.args), string.rep("x", 20_000))
end

function hoarder.timers(_: any, event: any)
    world.after(1e9, "_ring", string.rep("x", 20_000), { id = event.args })
end

function hoarder._ring() end

function hoarder.nap()
    world.sleep(2e9)
end

function hoarder.doze()
    world.sleep(1)
end

function hoarder.glance() end

function hoarder.line()
    return string.rep("x", 1_000)
end

function hoarder.page()
    return string.rep("x", 20_000)
end

function hoarder.paid_page(self: any)
    self.state.n = (self.state.n or 0) + 1
    world.sleep(1)
    return string.rep("x", 20_000)
end

function hoarder.late_page(self: any)
    self.state.n = (self.state.n or 0) + 1
    world.sleep(500)
    return string.rep("x", 20_000)
end

function hoarder.pay_then_record(self: any, event: any)
    self.state.paid = true
    world.sleep(event.args)
    self.state.record = string.rep("x", 30_000)
end

function hoarder.look(_: any, event: any)
    local held = {}
    for page = 1, event.args.pages or 0 do
        held[page] = buffer.create(250_000)
    end
    return world.read(event.args.id, { fresh = true, timeout_ms = 20_000 }).state.n + #held
end

function hoarder.look_around(_: any, event: any)
    return #world.read_all(event.args, { fresh = true, timeout_ms = 20_000 })
end

function hoarder.stuff(_: any, event: any)
    world.write(event.args, { set = { load = string.rep("x", 20_000) } })
end

function hoarder.lull(_: any, event: any)
    world.send(event.args, "nap", string.rep("x", 20_000))
end

function hoarder.relay(self: any)
    world.send(self.id, "nap", string.rep("x", 20_000))
end

function hoarder.follow(_: any, event: any)
    for _, id in event.args do
        world.watch(id, "_seen")
    end
end

function hoarder.unfollow(_: any, event: any)
    for _, id in event.args do
        world.unwatch(id)
    end
end

function hoarder._seen(self: any, event: any)
    self.state[event.view.id] = nil
end

function hoarder._watch_lost(self: any, event: any)
    self.state[event.args.id] = event.args.code
end

function hoarder.post(_: any, event: any)
    world.send(event.args, "add", string.rep("x", 20_000))
end

return hoarder
