-- A dance floor, on which each dancer has a timer of their own.
local floor = {}

function floor.dance(self: Self, event: AvatarEvent)
    self.state[event.avatar] = "dancing"
    world.after(5000, "_stop", event.avatar, { id = event.avatar })
end

function floor.leave(self: Self, event: AvatarEvent)
    self.state[event.avatar] = nil
    world.cancel("_stop", event.avatar)
end

function floor._stop(self: Self, event: Event)
    self.state[event.args] = "resting"
end

return floor
