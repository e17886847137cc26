local RANGE = 220
local LEAD_S = 0.5
local ALERT_MS = 3000

local sentry = {}

function sentry.spot(self: Self, event: AvatarEvent): State
    local pilot = world.read(event.avatar).state
    local car = pilot.car
    if pilot.profile.team == self.state.team then
        return { stance = "friendly", tick = car.tick }
    end
    local position, velocity, mount = car.position, car.velocity, self.state.mount
    if vector.magnitude(position - mount) > RANGE then
        return { stance = "idle", tick = car.tick }
    end
    local aim = vector.normalize(position + velocity * LEAD_S - mount)
    self.state.target = { id = event.avatar, aim = aim }
    world.after(ALERT_MS, "_stand_down")
    return { stance = "tracking", tick = car.tick, aim = aim }
end

function sentry._stand_down(self: Self)
    self.state.target = nil
    world.emit("stood_down")
end

return sentry
