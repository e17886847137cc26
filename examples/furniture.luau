-- A shop that sells chairs, and each chair once a player has placed it. See docs/things.md.
local furniture = {}
local PRICE = 10

function furniture.buy(self: Self, event: AvatarEvent): string
    if self.owner then
        error({ code = "denied", message = "this is a chair, and not the shop" })
    end
    local chair = world.mint("chair", { properties = { script = "furniture" } })
    world.trade({ with = event.avatar, take = { coins = PRICE }, give = { [chair] = 1 } })
    return chair
end

-- The colour is in `saved`, so it stays with the chair when that is packed or sold.
function furniture.paint(self: Self, event: AvatarEvent)
    if event.avatar ~= self.owner then
        error({ code = "denied", message = "only its owner may paint a chair" })
    end
    self.state.saved = { colour = event.args }
end

function furniture.sit(self: Self, event: AvatarEvent)
    self.state.sitter = event.avatar
end

return furniture
