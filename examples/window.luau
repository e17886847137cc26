local window = {}

-- Each player's event carries a standing offer, and names the other player.
function window.swap(_self: Self, event: AvatarEvent): string
    local mine, theirs = world.offer(event.avatar), world.offer(event.args)
    if not mine or not theirs then
        return "waiting"
    end
    world.trade({
        { with = event.avatar, take = mine.give, give = theirs.give },
        { with = event.args, take = theirs.give, give = mine.give },
    })
    return "swapped"
end

return window
