local reader = {}

function reader.touch(_self: any, event: any): number
    return world.read(event.avatar).state.badge
end

return reader
