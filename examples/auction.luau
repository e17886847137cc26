local auction = {}

function auction._init(self: Self)
    self.state.open = true
    self.state.price = 0
    self.state.owed = {}
    world.after(self.state.lasts_ms, "_close")
end

-- Debts are kept in the state and paid by a timer, so a bid succeeds even if the last leader is out of reach.
local function owe(self: Self, avatar: string, items: Items)
    table.insert(self.state.owed, { avatar = avatar, items = items })
    world.after(0, "_pay")
end

function auction.bid(self: Self, event: AvatarEvent): string
    -- Without the lock, a later bid, or the close, could pass this one while its trade waits.
    world.lock("bids")
    local coins = event.args.coins
    if not self.state.open then
        return "closed"
    elseif coins <= self.state.price then
        return "too low"
    end
    world.trade({ with = event.avatar, take = { coins = coins } })
    if self.state.leader then
        owe(self, self.state.leader, { coins = self.state.price })
    end
    self.state.leader = event.avatar
    self.state.price = coins
    return "leading"
end

function auction._close(self: Self)
    world.lock("bids")
    self.state.open = false
    if self.state.leader then
        owe(self, self.state.leader, { [self.state.lot] = 1 })
    end
end

function auction._pay(self: Self)
    world.lock("debts")
    local debt = self.state.owed[1]
    if not debt then
        return
    end
    local paid = pcall(world.trade, { with = debt.avatar, give = debt.items })
    debt = table.remove(self.state.owed, 1)
    if not paid then
        table.insert(self.state.owed, debt)
    end
    world.after(if paid then 0 else 1000, "_pay")
end

return auction
