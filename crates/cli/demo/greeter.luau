-- Greets whoever comes close. Positions come in the game server's frames, and are never saved.
local greeter = {}

function greeter._init(self: Self)
    world.sense("_notice", self.state.position, self.state.radius)
end

function greeter._notice(self: Self, event: Event)
    for _, avatar in event.args.entered do
        self.state.greeted += 1
        world.emit("greeting", `Welcome, {avatar}`)
    end
end

function greeter.crowd(self: Self): number
    local near = world.near(self.state.position, self.state.radius)
    return #near
end

return greeter
