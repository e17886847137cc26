-- A booth that takes a coin, sleeps until the closing time, does its order, and hands over a prize.

local booth = {}

local function toil()
    local sum = 0
    for step = 1, 1e6 do
        sum += step
    end
    return sum
end

local steps: { [string]: (any, any) -> () } = {
    toil = toil,
    nap = function()
        world.sleep(500)
    end,
    strings = function(self)
        local letters = 0
        for tile = 1, 4_000 do
            letters += #`{self.id}-tile-{tile}`
        end
    end,
    map = function()
        for _ = 1, 8 do
            buffer.create(250_000)
        end
    end,
    write = function(_, args)
        world.write(args.desk, { add = { served = 1 } })
    end,
    call = function(_, args)
        world.call(args.desk, "serve")
    end,
    relay = function(_, args)
        world.call(args.desk, "relay", args.player)
    end,
    send = function(_, args)
        world.send(args.desk, "serve")
    end,
    read = function(_, args)
        world.read(args.player)
    end,
    fresh_read = function(_, args)
        world.read(args.player, { fresh = true })
    end,
    tip = function(_, args)
        world.trade({ with = args.player, give = { tip = 1 } })
    end,
}

function booth.enter(self: any, event: any)
    world.trade({ with = event.avatar, take = { coins = 1 } })
    self.state.paid += 1
    world.sleep(math.max(1, event.args.closing - world.now()))
    for _, step in event.args.steps do
        steps[step](self, event.args)
    end
    world.trade({ with = event.avatar, give = { prize = 1 } })
end

function booth.serve(self: any)
    self.state.served += 1
end

function booth.relay(self: any, event: any)
    world.sleep(300)
    world.read(event.args, { fresh = true })
    self.state.served += 1
end

function booth.hoard(self: any, event: any)
    self.state.served += 1
    steps.map(self, nil)
    world.sleep(event.args)
end

function booth.close_day(self: any, event: any)
    for _ = 1, 200 do
        world.write(event.args, { add = { served = 1 } })
    end
    self.state.prizes = 0
end

function booth.award(self: any, event: any)
    world.all({
        function()
            world.write(event.args.books, { add = { served = 1 } })
            world.trade({ with = event.avatar, give = { prize = 1 } })
        end,
        function()
            world.write(event.args.board, { add = { served = 1 } })
            self.state.prizes += 1
        end,
    })
end

return booth
