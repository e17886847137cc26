-- Sells an apple for `price` coins. A trade's error is caught and returned, because one that raises has a verdict,
-- while an event's own `timeout` has none.
local stall = {}

local function attempt(trade: any): ErrorCode?
    local ok, failure = pcall(world.trade :: (any) -> any, trade)
    return if ok then nil else failure.code
end

local function sale(self: Self, event: { avatar: string }): any
    return { with = event.avatar, take = { coins = self.state.price }, give = { apple = 1 } }
end

function stall.buy(self: Self, event: AvatarEvent): any
    local failed = attempt(sale(self, event))
    if failed then
        return { failed = failed }
    end
    self.state.sold += 1
    local report: any = { serial = self.state.sold }
    if event.args.recount then
        local ok, apples, version, age_ms = pcall(world.count, event.avatar, "apple")
        report.saw = ok and { { id = event.avatar, version = version, age_ms = age_ms, apples = apples, bound = 250 } } or nil
    elseif event.args.cheat == "twice" then
        report.cheat = attempt(sale(self, event)) or "worked"
    end
    return report
end

-- Each of these goes beyond the offer.
function stall.cheat(self: Self, event: AvatarEvent): any
    local trade = sale(self, event)
    if event.args.cheat == "overcharge" then
        trade.take.coins += 1
    elseif event.args.cheat == "withhold" then
        trade.give = nil
    elseif event.args.cheat == "pass_on" then
        local ok, report = pcall(world.call, event.args.peer, "collect", { from = event.avatar })
        return if ok then report else {}
    end
    return { cheat = attempt(trade) or "worked" }
end

function stall.collect(self: Self, event: Event): any
    return { cheat = attempt(sale(self, { avatar = event.args.from })) or "worked" }
end

return stall
