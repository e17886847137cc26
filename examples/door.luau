local door = {}

function door.touch(self, event)
    if world.count(event.avatar, "brass-key") == 0 then
        return "locked"
    end
    self.state.open = true
    world.after(5000, "_close")
    return "welcome"
end

function door._close(self)
    self.state.open = false
end

return door
