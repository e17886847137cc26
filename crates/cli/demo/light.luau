-- Follows a performer on another server, and never acts on a position that is more than 200 ms old.
local light = { max_age_ms = 200 }

function light._init(self: Self)
    world.watch(self.state.performer, "_follow")
end

function light._follow(self: Self, event: WatchEvent)
    local view = event.view
    world.emit("aim", { position = view.state.position, version = view.version, age_ms = view.age_ms })
end

function light._watch_lost(self: Self)
    world.emit("dim")
end

return light
