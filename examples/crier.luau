-- Makes announcements, for any number of listeners.
local crier = {}

function crier.announce(self: Self, event: Event)
    self.state.latest = event.args
    world.emit("news", event.args)
end

function crier.latest(self: Self): string?
    return self.state.latest
end

return crier
