local door = {}

function door.knock(self: Self, event: AvatarEvent): string
    local is_known, view = pcall(world.read, event.avatar)
    if not is_known then
        error({ code = "refused", message = "the porter is away" })
    end
    if not table.find(self.state.guilds, view.state.profile.guild) and world.count(event.avatar, "club-card") == 0 then
        return "members only"
    end
    if not self.state.is_open then
        self.state.is_open = true
        world.emit("opened")
    end
    world.after(3000, "_close")
    return "welcome"
end

function door._close(self: Self)
    self.state.is_open = false
    world.emit("closed")
end

return door
