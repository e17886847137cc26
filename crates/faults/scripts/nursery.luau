-- Spawns short-lived objects. Each reports its `_init` and its end to its parent, so all three counts must agree.
local nursery = {}

function nursery.breed(self: Self, event: Event): number
    world.spawn({ name = `chick{event.args.token}`, script = "faults-nursery", state = { parent = self.id } })
    self.state.bred += 1
    return self.state.bred
end

function nursery._init(self: Self)
    if self.state.parent then
        world.send(self.state.parent, "count", "hatched")
        world.after(50, "_leave")
    end
end

function nursery._leave(self: Self)
    world.send(self.state.parent, "count", "left")
    world.destroy()
end

function nursery.count(self: Self, event: Event)
    self.state[event.args] += 1
end

return nursery
