local RESPAWN_MS = 4000
local DROPS = {
    { name = "shield", weight = 5, seconds = 8 },
    { name = "oil slick", weight = 3, seconds = 12 },
    { name = "overdrive", weight = 2, seconds = 5 },
}

local crate = {}

local function draw(): State
    local roll = math.random(10)
    for _, drop in DROPS do
        roll -= drop.weight
        if roll <= 0 then
            return { name = drop.name, seconds = drop.seconds }
        end
    end
    error("the weights must add up to 10")
end

function crate.ram(self: Self, event: AvatarEvent): State
    self.state.rams += 1
    if self.state.taken_by then
        return { count = self.state.rams, taken_by = self.state.taken_by }
    end
    local drop = draw()
    self.state.taken_by = event.avatar
    self.state.drops += 1
    world.after(RESPAWN_MS, "_respawn")
    world.emit("smashed", { by = event.avatar, drop = drop.name })
    return { count = self.state.rams, drop = drop, drops = self.state.drops, respawns = self.state.respawns }
end

function crate._respawn(self: Self)
    self.state.taken_by = nil
    self.state.respawns += 1
    world.emit("respawned")
end

return crate
