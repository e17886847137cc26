-- Opens for whoever holds the brass key. The avatar lives on another server, so the count comes from a replica.
local door = {}

function door.touch(self: Self, event: AvatarEvent): string
    local keys, version, age_ms = world.count(event.avatar, "brass-key")
    world.emit("checked", { avatar = event.avatar, keys = keys, version = version, age_ms = age_ms })
    if keys == 0 then
        print(`{event.avatar} has no key`)
        return "locked"
    end
    self.state.open = true
    world.after(5000, "_close")
    return "welcome"
end

function door._close(self: Self)
    self.state.open = false
end

return door
