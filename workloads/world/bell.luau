local bell = {}

function bell.reward(_self: any, event: any): number
    return world.write(event.avatar, { add = { rings = 1 } })
end

function bell.greet(_self: any, event: any): number
    return world.call(event.avatar, "ring")
end

return bell
