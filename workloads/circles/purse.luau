local purse = {}

local function pay(self: Self, to: string, handler: string): number
    self.state.gold -= 1
    self.state.paid += 1
    world.call(to, handler)
    return self.state.gold + self.state.paid - self.state.received
end

-- Each returns what the purse began with, unless it has seen a payment half done.
function purse.give(self: Self, event: Event): number
    return pay(self, event.args, "receive")
end

function purse.give_for_thanks(self: Self, event: Event): number
    return pay(self, event.args, "receive_with_thanks")
end

function purse.receive(self: Self)
    self.state.gold += 1
    self.state.received += 1
end

function purse.receive_with_thanks(self: Self, event: Event)
    purse.receive(self)
    world.call(event.from :: string, "hear_thanks")
end

function purse.hear_thanks(self: Self)
    self.state.thanks += 1
end

return purse
