local light = { max_age_ms = 200 }

function light._init(self)
    world.watch(self.state.performer, "_follow")
end

function light._follow(self, event)
    world.emit("aim", event.view.state.position)
end

function light._watch_lost(self)
    world.emit("dim")
end

return light
