local bell = {}

function bell.reward(_self: Self, event: AvatarEvent): number
    return world.write(event.avatar, { add = { rings = 1 } })
end

function bell.greet(_self: Self, event: AvatarEvent): number
    return world.call(event.avatar, "ring")
end

return bell
