-- A ferry that keeps its position as a vector, and sails a metre each second to wherever it is sent.
local ferry = {}

function ferry.sail(self: Self, event: Event)
    self.state.goal = event.args
    world.every(1000, "_move")
end

function ferry._move(self: Self)
    local way: vector = self.state.goal - self.state.position
    if vector.magnitude(way) > 1 then
        self.state.position += vector.normalize(way)
    else
        self.state.position = self.state.goal
        world.cancel("_move")
        world.emit("arrived", self.state.position)
    end
end

return ferry
