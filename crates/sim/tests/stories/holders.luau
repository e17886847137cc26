--!nonstrict
-- Scripts that wait between a check and its record, with no locks. `self.state.far` is an object on another node.

local shop = {}

local PATIENT = { timeout_ms = 10000 }

local function sell(event: any)
    world.trade({ with = event.avatar, take = { coins = 10 }, give = { apple = 1 } }, PATIENT)
end

local function ask(far: string)
    return world.call(far, "nothing", nil, PATIENT)
end

function shop.nothing() end

function shop.buy(self: any, event: any)
    local far, how = self.state.far, event.args
    if how == "call first" then
        ask(far)
    end
    if self.state.left == 0 then
        return "sold out"
    end
    if how == "call before the trade" then
        ask(far)
    end
    sell(event)
    if how == "second trade" then
        world.trade({ with = far, give = { coins = 1 } })
    elseif how == "write" then
        world.write(far, { add = { n = 1 } })
    elseif how == "read" then
        world.read(event.avatar)
    elseif how == "branches" then
        world.all({
            function()
                world.read(far, { fresh = true })
                ask(far)
            end,
            function()
                ask(far)
                world.read(far)
            end,
        })
    end
    self.state.left -= 1
    return "sold"
end

function shop.redeem(self: any, event: any)
    local used = world.store("used")
    if used:get(event.args) then
        return "used"
    end
    ask(self.state.far)
    used:set(event.args, true)
    return "redeemed"
end

function shop.pay_and_vanish(self: any)
    world.write(self.state.far, { add = { n = 1 } })
    world.destroy()
end

function shop.seat(self: any, event: any)
    self.state.chair = event.args
    ask(self.state.far)
    return self.state.chair
end

function shop.enquire(self: any)
    world.call(self.state.far, "nothing", nil, { timeout_ms = self.state.patience or 5 })
    ask(self.state.far)
end

function shop.award(self: any)
    world.trade({ with = self.state.far, give = { pearl = 1 } })
    self.state.chair = "winner"
end

function shop.auction(self: any, event: any)
    world.trade({ with = event.avatar, take = { coins = 10 } })
    self.state.chair = "winner"
end

function shop.look(self: any)
    return self.state.chair or "empty"
end

function shop.toll(self: any)
    local price = self.state.price
    ask(self.state.far)
    self.state.n += price
end

function shop.greet(self: any)
    self.state.n += 1
    return ask(self.state.far)
end

function shop.raise(self: any)
    self.state.price += 1
    return self.state.n
end

function shop.escrow(self: any, event: any)
    world.trade({ with = event.avatar, take = { coins = 10 } })
    ask(self.state.far)
    world.trade({ with = event.avatar, give = { coins = 10 } })
end

function shop.pair(self: any)
    local far = self.state.far
    world.trade({ with = far, give = { pearl = 1 } })
    ask(far)
    local _, problem = pcall(world.trade, { with = far, give = { pearl = 1 } })
    return if problem then problem.code else "both"
end

function shop.close(self: any)
    local is_gone = pcall(world.destroy)
    ask(self.state.far)
    self.state.chair = if is_gone then "gone" else "held coins"
end

function shop.two_pearls(self: any)
    world.trade({ with = self.state.far, give = { pearl = 1 } })
    self.state.n += 1
    local place = self.state.n
    return { place, (pcall(world.trade, { with = self.state.far, give = { pearl = 1 } })) }
end

function shop.hand_out(self: any)
    local far = self.state.far
    world.trade({ with = far, give = { pearl = 1 } })
    for _ = 1, 4 do
        ask(far)
    end
    self.state.left -= 1
    return "given"
end

function shop.promise(self: any)
    local far, left = self.state.far, self.state.left
    ask(far)
    local _, problem = pcall(world.trade, { with = far, give = { pearl = 1 } })
    return { left, problem.code }
end

function shop.apologise(self: any)
    local far = self.state.far
    local has_paid = pcall(world.trade, { with = far, give = { coins = 10 } })
    for _ = 1, 4 do
        ask(far)
    end
    self.state.left -= 1
    return has_paid
end

function shop.collect(self: any, event: any)
    local far, left = self.state.far, self.state.left
    ask(far)
    local _, problem = pcall(world.trade, { with = event.avatar, take = { coins = 10 } })
    return { left, problem and problem.code }
end

function shop.rehearse_tip(self: any)
    world.trade({ with = self.state.far, give = { coins = 10 } })
    error({ code = "exists", message = "it would go through" })
end

function shop.careful_tip(self: any)
    local far = self.state.far
    local _, problem = pcall(world.call, self.id, "rehearse_tip")
    ask(far)
    world.trade({ with = far, give = { coins = 10 } })
    return problem.code
end

function shop.note_takings(self: any, event: any)
    local far, takings = self.state.far, self.state.n
    ask(far)
    local price = self.state.price
    ask(far)
    self.state[event.args] = takings + price
end

function shop.till(self: any)
    return (world.count(self.id, "coins"))
end

function shop.tip(self: any)
    world.trade({ with = self.state.far, give = { coins = 10 } })
end

function shop.treat_and_tip(self: any)
    local far = self.state.far
    world.trade({ with = far, give = { pearl = 1 } })
    world.trade({ with = far, give = { coins = 10 } })
end

function shop.round_trip(self: any)
    self.state.n += 1
    world.call(self.state.far, "call_back", self.id, PATIENT)
    ask(self.state.far)
    return self.state.n
end

function shop.call_back(_: any, event: any)
    world.call(event.args, "sit", nil, PATIENT)
end

function shop.sit(self: any)
    self.state.n += 10
    self.state.chair = "taken"
end

function shop.impatient(self: any)
    self.state.n += 1
    pcall(world.call, self.id, "dawdle", nil, { timeout_ms = 70 })
    return self.state.n
end

function shop.insistent(self: any, event: any)
    self.state.n += 1
    pcall(world.call, self.state.far, "call_back", self.id, { key = "once", timeout_ms = 5 })
    if event.args then
        ask(self.state.far)
        ask(self.state.far)
    end
    world.call(self.state.far, "call_back", self.id, { key = "once" })
    return self.state.n
end

function shop.dawdle(self: any)
    self.state.n += 5
    ask(self.state.far)
    self.state.n += 5
end

function shop.survey(self: any)
    local function branch(field: string)
        return function()
            return world.call(self.id, "appraise", field)
        end
    end
    local found = world.all({ branch("gold"), branch("left") })
    self.state.price += 1
    return found
end

function shop.appraise(self: any, event: any)
    local price = self.state.price
    ask(self.state.far)
    return price + self.state[event.args]
end

function shop.reprice(self: any, event: any)
    local far = self.state.far
    local price = world.call(far, "ask_quote", self.id)
    self.state[event.args] = price + 1
end

function shop.ask_quote(_: any, event: any)
    return world.call(event.args, "quote")
end

function shop.quote(self: any)
    return self.state.price
end

function shop.gift(self: any, event: any)
    local gold = self.state.gold
    world.call(event.args, "receive")
    self.state.gold = gold - 10
end

function shop.receive(self: any)
    self.state.gold += 10
end

function shop.swap(self: any, event: any)
    local keys = world.store("keys")
    keys:set(event.args[1], event.args[1])
    ask(self.state.far)
    keys:set(event.args[2], event.args[1])
end

function shop.arm(self: any)
    if world.count(self.id, "sword") == 0 then
        world.call(self.state.far, "lend")
    end
end

function shop.lend(_: any, event: any)
    world.trade({ with = event.from, give = { sword = 1 } })
end

function shop.swapped()
    local keys = world.store("keys")
    return keys:get("a") ~= nil and keys:get("a") == keys:get("b")
end

function shop.nap(self: any)
    self.state.chair = "warm"
    ask(self.state.far)
    world.sleep(5000)
    self.state.chair = nil
end

function shop.tally(self: any, event: any)
    local mine = if event.args.mine_first then world.count(self.id, "gem") else nil
    local theirs = world.count(event.args.other, "gem", { fresh = true })
    world.read(self.state.far, PATIENT)
    return theirs + (mine or world.count(self.id, "gem"))
end

function shop.badge(_: any, event: any)
    if world.count(event.args, "badge", { fresh = true }) == 0 then
        world.trade({ with = event.args, give = { badge = 1 } })
    end
end

function shop.last_apple(self: any, event: any)
    if pcall(sell, event) then
        return "sold"
    end
    self.state.chair = "sold out"
    return world.read(self.state.far, PATIENT).id
end

return shop
