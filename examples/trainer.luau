-- A trainer who gives each pupil experience, and tells them their level.
local levels = require("./levels")

local trainer = {}

function trainer.train(self: Self, event: AvatarEvent): number
    local xp = (self.state[event.avatar] or 0) + 50
    self.state[event.avatar] = xp
    return levels.of(xp)
end

return trainer
