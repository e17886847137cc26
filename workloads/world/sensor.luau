local sensor = {}

local function describe(view: View): { number }
    return { view.state.badge, view.state.step, view.age_ms }
end

function sensor.scan(_self: Self, event: AvatarEvent): { number }
    return describe(world.read(event.avatar))
end

function sensor.verify(_self: Self, event: AvatarEvent): { number }
    return describe(world.read(event.avatar, { fresh = true }))
end

return sensor
