local reader = {}

function reader.touch(_self: Self, event: AvatarEvent): number
    return world.read(event.avatar).state.badge
end

return reader
