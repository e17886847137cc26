-- The operator's own fixture in every district, which may write to avatars.
local waystone = {}

function waystone.stamp(self: Self, event: AvatarEvent): number
    return world.write(event.avatar, { add = { stamps = 1 }, set = { checkpoint = self.id } })
end

return waystone
