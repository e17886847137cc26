-- A guild's shared chest. Members put items in, and its officer takes them out. Give it its `officer` when you make it.
local bank = {}
local members = world.store("members")

local function require_that(is_allowed: boolean, message: string)
    if not is_allowed then
        error({ code = "denied", message = message })
    end
end

function bank.admit(self: Self, event: AvatarEvent)
    require_that(event.avatar == self.state.officer, "only the officer admits members")
    members:set(event.args, true)
end

function bank.deposit(_self: Self, event: AvatarEvent)
    require_that(members:get(event.avatar) ~= nil, "only members deposit")
    world.trade({ with = event.avatar, take = event.args })
end

-- The trade fails if the chest has too little, so rival withdrawals need no lock.
function bank.withdraw(self: Self, event: AvatarEvent)
    require_that(event.avatar == self.state.officer, "only the officer withdraws")
    world.trade({ with = event.avatar, give = event.args })
end

return bank
