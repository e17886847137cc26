-- Dances a figure of eight, at ten saved steps a second. Positions run from -1 to 1.
local performer = {}

local LAP_MS = 12000

function performer._init(self: Self)
    world.every(100, "_step")
end

function performer._step(self: Self)
    local angle = world.now() % LAP_MS / LAP_MS * 2 * math.pi
    self.state.position = {
        x = math.round(math.sin(angle) * 1000) / 1000,
        y = math.round(math.sin(2 * angle) * 1000) / 1000,
    }
end

return performer
