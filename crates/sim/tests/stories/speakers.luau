-- A bank that notes for whom it has acted, and takes coins now or later.

local bank = {}

function bank.sign(self: any, event: any)
    self.state.trail ..= event.args
end

function bank.sign_in_turn(self: any, event: any)
    world.lock("desk")
    self.state.trail ..= event.args
end

function bank.sign_later(self: any, event: any)
    world.sleep(3000)
    self.state.trail ..= event.args
end

function bank.sign_later_in_turn(self: any, event: any)
    world.lock("desk")
    bank.sign_later(self, event)
end

function bank.occupy(self: any, event: any)
    world.lock("desk")
    self.state.is_occupied = true
    world.sleep(event.args)
end

function bank.collect(_: any, event: any)
    world.trade({ with = event.args, take = { coins = 10 } })
end

function bank.charge_later(self: any, event: any)
    self.state.has_begun = true
    world.sleep(event.args)
    local ok, problem = pcall(world.trade, { with = event.avatar, take = { coins = 10 } }, { timeout_ms = 10_000 })
    self.state.trail = if ok then "paid" else problem.code
end

return bank
