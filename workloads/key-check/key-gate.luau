local gate = {}

function gate.touch(_self: any, event: any): boolean
    return world.count(event.avatar, "brass-key") > 0
end

return gate
