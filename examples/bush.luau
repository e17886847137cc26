local bush = {}

local REGROW_MS = 30000

function bush.pick(self: Self, event: AvatarEvent): string
    if self.state.bare then
        return "nothing here"
    end
    local berry = world.mint("berry")
    world.trade({ with = event.avatar, give = { [berry] = 1 } })
    self.state.bare = true
    world.after(REGROW_MS, "_regrow")
    return "picked"
end

function bush._regrow(self: Self)
    self.state.bare = nil
end

return bush
