local gate = {}

function gate.touch(_self: Self, event: AvatarEvent): boolean
    return world.count(event.avatar, "brass-key") > 0
end

return gate
