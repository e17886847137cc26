-- Handlers of `hall` that a release left with reaches, waiting behind a handler that holds the vault.
local hall = {}
local book = world.store("book")

local function count(self, field)
    self.state[field] = (self.state[field] or 0) + 1
end

function hall.begin(self, event)
    world.send(self.id, event.args)
end

function hall.holds(self)
    count(self, "begun")
    self.state.price = 4
    repeat
        world.sleep(300, { hold = true })
    until world.read(self.state.gate, { fresh = true }).state.open
    count(self, "done")
end

function hall.price(self)
    self.state.asked += 1
    return self.state.price
end

function hall.admits_three(self)
    for n = 1, 3 do
        world.after(10 * n, "_admits", { vault = self.state.vault, desk = `{self.state.desk}{n}`, seat = `seat{n}` })
    end
    count(self, "begun")
    world.every(100, "_end_after_three")
end

function hall._admits(self, event)
    world.write(event.args.desk, { set = { entered = true } })
    local price = world.call(event.args.vault, "price", nil, { timeout_ms = 60000 })
    book:set(event.args.seat, price)
    self.state.takings += price
end

function hall._end_after_three(self)
    if book:count() >= 3 then
        world.cancel("_end_after_three")
        count(self, "done")
    end
end

function hall.asks_and_sells(self)
    local desk, vault = self.state.desk, self.state.vault
    count(self, "begun")
    world.write(`{desk}1`, { set = { visited = true } })
    local price = world.call(vault, "price", nil, { timeout_ms = 60000 })
    world.trade({ with = vault, give = { gem = price } })
    world.after(10, "_sold")
end

function hall._sold(self)
    count(self, "done")
end

function hall.sit(self)
    self.state.saved = { sat = (if self.state.saved then self.state.saved.sat else 0) + 1 }
    return self.state.saved.sat
end

function hall.carve(_, event)
    local chair = world.mint("chair", { properties = { script = "hall" } })
    world.trade({ with = event.avatar, give = { [chair] = 1 } })
    return chair
end

return hall
