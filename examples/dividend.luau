local dividend = {}

local PERIOD_MS = 60000

function dividend._init()
    world.every(PERIOD_MS, "_share")
end

function dividend.donate(self: Self, event: AvatarEvent)
    world.trade({ with = event.avatar, take = { coins = event.args } })
    self.state.pot += event.args
end

function dividend._share(self: Self)
    local each = self.state.pot // #self.state.members
    if each == 0 then
        return
    end
    for _, member in self.state.members do
        self.state.pot -= each
        world.after(0, "_pay", { avatar = member, coins = each })
    end
end

function dividend._pay(_self: Self, event: Event)
    world.trade({ with = event.args.avatar, give = { coins = event.args.coins } })
end

return dividend
