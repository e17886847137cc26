-- Keeps letters and parcels for players who are away. A large world has many of these, and picks one by a hash of the name.
local mail = {}
local waiting = world.store("_waiting")

type Letter = { from: string, text: string, parcel: Items? }

function mail.post(self: Self, event: AvatarEvent)
    local to, parcel = event.args.to, event.args.parcel
    if parcel then
        world.trade({ with = event.avatar, take = parcel })
    end
    self.state.posted = (self.state.posted or 0) + 1
    -- No avatar's name has a space, so one player's keys lie together, oldest first.
    waiting:set(string.format("%s %012d", to, self.state.posted), { from = event.avatar, text = event.args.text, parcel = parcel })
end

-- Hands over the player's oldest letter with its parcel, or returns nothing.
function mail.collect(_self: Self, event: AvatarEvent): Letter?
    local start = `{event.avatar} `
    local oldest = waiting:page({ after = start, limit = 1 })[1]
    if not oldest or string.sub(oldest.key, 1, #start) ~= start then
        return nil
    end
    local letter: Letter = { from = oldest.value.from, text = oldest.value.text, parcel = oldest.value.parcel }
    if letter.parcel then
        world.trade({ with = event.avatar, give = letter.parcel })
    end
    waiting:set(oldest.key, nil)
    return letter
end

return mail
