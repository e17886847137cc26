-- Welcomes each avatar who comes near the gate, and says who is closest.
local porter = {}

function porter._init(self: Self)
    self.state.visits = 0
    world.sense("_notice", self.state.at, 5)
end

function porter._notice(self: Self, event: Event)
    for _, avatar in event.args.entered do
        self.state.visits += 1
        world.emit("welcome", avatar)
    end
end

function porter.closest(self: Self): string?
    local found = world.near(self.state.at, 50, { limit = 1 })
    return if found[1] then found[1].id else nil
end

return porter
