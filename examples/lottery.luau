local lottery = {}

local PRICE = 2
local ROUND_MS = 60000

local tickets = world.store("tickets")

function lottery._init(self: Self)
    self.state.sold = 0
    world.every(ROUND_MS, "_draw")
end

function lottery.enter(self: Self, event: AvatarEvent): number
    world.trade({ with = event.avatar, take = { coins = PRICE } })
    self.state.sold += 1
    tickets:set(tostring(self.state.sold), event.avatar)
    return self.state.sold
end

function lottery._draw(self: Self)
    if self.state.sold == 0 then
        return
    end
    local winner = tickets:get(tostring(math.random(self.state.sold)))
    world.after(0, "_pay", { avatar = winner, coins = self.state.sold * PRICE })
    self.state.sold = 0
end

function lottery._pay(_self: Self, event: Event)
    world.trade({ with = event.args.avatar, give = { coins = event.args.coins } })
end

return lottery
