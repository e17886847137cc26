-- A workshop that makes chairs and passes them on, and the chairs themselves.
-- A later deploy puts a 2 for the 1 here. A chair's size is in millimetres until then, and in metres afterwards.
local VERSION = 1
local chair = { state_version = VERSION }

function chair.make(_self: Self, event: AvatarEvent): string
    local item = world.mint("chair", { properties = { script = "attic" } })
    world.trade({ with = event.avatar, give = { [item] = 1 } })
    return item
end

function chair.pass(_self: Self, event: AvatarEvent)
    local one = { [event.args.item] = 1 }
    world.trade({ { with = event.avatar, take = one }, { with = event.args.to, give = one } })
end

function chair._init(self: Self)
    if self.owner then
        local saved = self.state.saved or { size = if VERSION == 1 then 1000 else 1 }
        self.state.saved = { size = saved.size, colour = saved.colour, is_half_made = true }
        world.sleep(150, { hold = saved.colour ~= nil })
        self.state.saved.is_half_made = nil
    end
    self.state.sat_on_by = self.owner
end

function chair._upgrade(self: Self)
    if self.state.saved then
        self.state.saved.size /= 1000
        world.sleep(50)
    end
end

function chair.paint(self: Self, event: Event)
    self.state.saved.colour = event.args
end

-- The chair changes too often for any packing that does not seal it.
function chair.fidget(self: Self, event: Event)
    self.state.saved.colour = event.args
    for _ = 1, if event.args == 30 then 3 elseif event.args > 0 then 1 else 0 do
        world.send(self.id, "fidget", event.args - 1)
    end
end

-- The stranger keeps a stub for each piece.
function chair.litter(_self: Self, event: Event)
    world.mint("stub", { count = 1 })
    world.trade({ with = event.args, give = { [world.mint("litter", { count = 1 })] = 1 } })
end

return chair
