--!strict
-- Mints, trades and burns, with every kind of wait in between. The turn that mints or burns also writes that down.

local made, melted = world.store("made"), world.store("melted")

local smithy = {}

local function wait(args: any)
    if args.how == "read" then
        world.count(args.other, "wren/sword", { fresh = true })
    elseif args.how == "sleep" then
        world.sleep(args.ms, { hold = false })
    elseif args.how == "write" then
        world.write(args.smithy, { add = { visits = 1 } })
    elseif args.how == "spin" then
        for _ = 1, 300000 do
        end
    end
end

local function trade(args: any, legs: any)
    local function branch()
        world.trade(legs)
    end
    if args.how == "branch" then
        world.all({ branch })
    else
        branch()
    end
end

function smithy.sell(self: Self, event: AvatarEvent): string
    local args = event.args
    local properties = { tag = args.tag, number = if args.how == "numbered" then made:count() else nil }
    local sword = world.mint("sword", { properties = properties })
    made:set(sword, properties)
    wait(args)
    local legs: { any } = { { with = event.avatar, take = { florins = 2 }, give = { [sword] = 1 } } }
    if args.ms % 2 == 0 then
        table.insert(legs, { with = args.other, give = { florins = 1 } })
    end
    trade(args, legs)
    if args.how == "fail" then
        error({ code = "exists", message = sword })
    end
    self.state.sold += 1
    return sword
end

-- It is plain enough for its trade to be begun before it runs.
function smithy.sell_plainly(self: Self, event: AvatarEvent): string
    local args = event.args
    local properties = { tag = args.tag, number = if args.how == "numbered" then self.state.sold else nil }
    local sword = world.mint("sword", { properties = properties })
    world.trade({ with = event.avatar, take = { florins = 2 }, give = { [sword] = 1 } })
    made:set(sword, properties)
    if args.how == "fail" then
        error({ code = "exists", message = sword })
    end
    self.state.sold += 1
    return sword
end

function smithy.melt(_: Self, event: AvatarEvent)
    trade(event.args, { with = event.avatar, take = { [event.args.sword] = 1 } })
    wait(event.args)
    world.burn(event.args.sword)
    melted:set(event.args.sword, true)
    assert(event.args.how ~= "fail", "the furnace is cold")
end

function smithy.pass(_: Self, event: AvatarEvent)
    local sword = { [event.args.sword] = 1 }
    trade(event.args, { { with = event.args.other, give = sword } :: any, { with = event.avatar, take = sword } })
end

-- It may give and burn more than it mints, so rivals contend for the stock.
function smithy.grind(self: Self, event: AvatarEvent)
    local args = event.args
    local minted, burned = args.ms % 7, args.ms % 3
    local dust = world.mint("dust", { count = minted })
    world.burn(dust, burned)
    self.state.dust += minted - burned
    wait(args)
    trade(args, { with = if args.ms % 2 == 0 then event.avatar else args.smithy, give = { [dust] = 2 } })
    if pcall(world.burn, dust, 1) then
        self.state.dust -= 1
    end
    assert(args.how ~= "fail", "the wheel has broken")
end

return smithy
