local captions = require("./captions")

local checkpoint = {}

-- The client claims to have crossed, and the checkpoint looks where the car really is.
function checkpoint.cross(self: Self, event: AvatarEvent): State
    local pilot = world.read(event.avatar).state
    local car, gate = pilot.car, self.state.gate
    if vector.magnitude(car.position - gate.centre) > (gate.radius :: number) then
        return { verdict = "too far", tick = car.tick }
    elseif vector.dot(car.velocity, gate.forward) < 0 then
        return { verdict = "wrong way", tick = car.tick }
    end
    local name = captions.name(pilot.profile)
    self.state.crossings += 1
    captions.push(self.state.recent, { name = name, at = world.now() }, 4)
    world.emit("crossed", { name = name, speed = vector.magnitude(car.velocity) })
    return { verdict = "crossed", tick = car.tick, count = self.state.crossings }
end

return checkpoint
