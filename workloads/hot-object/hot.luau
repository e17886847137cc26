--!nonstrict
-- One handler for each shape that a busy object serves side by side, and last one that it cannot. Each counts in `served`
-- or `seats`, so that a lost update shows.

local hot = {}

local PRICE = 7
local seats = world.store("seats")

function hot.stall(self: Self, event: AvatarEvent)
    world.trade({ with = event.avatar, give = { apple = 1 } })
    self.state.served += 1
    return PRICE
end

function hot.door(self: Self, event: AvatarEvent)
    assert(world.count(event.avatar, "key") > 0, "no key")
    self.state.served += 1
    world.after(5000, "_close")
    return PRICE
end

function hot._close() end

function hot.light(self: Self, event: AvatarEvent)
    world.emit("aim", world.read(event.avatar).state.visits)
    self.state.served += 1
    return PRICE
end

function hot.count_write(self: Self, event: AvatarEvent)
    self.state.served += 1
    world.write(event.avatar, { add = { visits = 1 } })
    return PRICE
end

function hot.count_call(self: Self, event: AvatarEvent)
    self.state.served += 1
    return world.call(event.avatar, "visit")
end

function hot.price_call_count(self: Self, event: AvatarEvent)
    local price = world.read(self.state.board).state.price
    world.call(event.avatar, "visit")
    self.state.served += 1
    return price
end

function hot.check_write_record(_: Self, event: AvatarEvent)
    if not seats:get(event.args) then
        world.write(event.avatar, { add = { visits = 1 } })
        seats:set(event.args, true)
    end
    return PRICE
end

-- Each must see the last one's count before it calls, so these go one at a time.
function hot.check_call_record(self: Self, event: AvatarEvent)
    assert(self.state.served >= 0, "closed")
    local price = world.call(event.avatar, "visit")
    self.state.served += 1
    return price
end

return hot
