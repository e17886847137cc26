local door = {}

function door.touch(self: Self, event: AvatarEvent): number
    local keys = world.count(event.avatar, "brass-key")
    if keys > 0 then
        self.state.open = true
        self.state.visits += 1
        world.after(5000, "_close")
    end
    return keys
end

function door._close(self: Self)
    self.state.open = false
end

return door
