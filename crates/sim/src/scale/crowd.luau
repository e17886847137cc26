--!strict
-- The standard mix's handlers, the concert's light, and a watcher of things that never change.

local crowd = { max_age_ms = 250 }

function crowd.read(_: Self, event: AvatarEvent): number
    return world.read(event.avatar, { fresh = event.args }).state.badge
end

function crowd.door(self: Self, event: AvatarEvent): (number, number, number)
    self.state.visits += 1
    world.after(5000, "_close")
    return world.count(event.avatar, "badge")
end

function crowd._close(self: Self)
    self.state.visits = 0
end

function crowd.read_ten(_: Self, event: Event): number
    return world.read_all(event.args)[1].state.badge
end

function crowd.switch(self: Self, event: Event): any
    self.state.visits += 1
    return event.args
end

function crowd.ring(_: Self, event: AvatarEvent): any
    world.write(event.avatar, { add = { rings = 1 } })
    return event.args
end

function crowd.buy(_: Self, event: AvatarEvent): any
    world.trade({ with = event.avatar, take = { coins = 1 }, give = { apple = 1 } })
    return event.args
end

function crowd._init(self: Self)
    for _, id in self.state.watches or {} do
        world.watch(id, "_seen", { max_age_ms = 200 })
    end
end

function crowd._seen(_: Self, event: WatchEvent)
    world.emit("aim", event.view.state.beat)
end

return crowd
