local light = { max_age_ms = 200 }

function light._init(self: Self)
    world.watch(self.state.performer, "_follow")
end

function light._follow(_self: Self, event: WatchEvent)
    local view = event.view
    world.emit("aim", { view.state.beat, view.age_ms })
end

function light.look(self: Self): { number }
    local view = world.read(self.state.performer)
    return { view.state.beat, view.age_ms }
end

return light
