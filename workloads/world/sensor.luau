local sensor = {}

local function describe(view: any): { number }
    return { view.state.badge, view.state.step, view.age_ms }
end

function sensor.scan(_self: any, event: any): { number }
    return describe(world.read(event.avatar))
end

function sensor.verify(_self: any, event: any): { number }
    return describe(world.read(event.avatar, { fresh = true }))
end

return sensor
