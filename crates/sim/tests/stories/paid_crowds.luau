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
    long_nap = function()
        world.sleep(60_000)
    end,
    keyed_call = function(_, args)
        world.call(args.desk, "serve", nil, { key = args.player })
    end,
    queue = function(_, args)
        world.call(args.desk, "keep_till")
    end,
    be_called_back = function(_, args)
        world.call(args.desk, "call_back", nil, { hold = false })
    end,
    strings = function(self)
        local letters = 0
        for tile = 1, 4_000 do
            letters += #`{self.id}-tile-{tile}`
        end
    end,
    map = function()
        for _ = 1, 8 do
            assert(buffer.len(buffer.create(250_000)) > 0, "it has its bytes")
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
    donate = function(_, args)
        world.trade({ with = args.desk, give = { tip = 1 } })
    end,
    count = function(_, args)
        world.count(args.desk, "tip")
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

function booth.use_up_keys(_, event: any): number
    local used = 0
    while pcall(steps.keyed_call, nil, { desk = event.args, player = `order{used}` }) do
        used += 1
    end
    return used
end

function booth.call_back(_, event: any)
    world.call(event.from, "serve")
end

function booth.hold_on(self: any)
    self.state.served += 1
    world.sleep(8_000, { hold = true })
end

function booth.keep_till(_, event: any)
    world.lock("till")
    world.sleep(if event.args then 45_000 else 1)
end

function booth.close_books(self: any, event: any)
    self.state.served += 1
    for _ = 1, 80 do
        world.call(event.args, "ponder")
    end
    self.state.served = 0
end

function booth.ponder()
    world.sleep(100)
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
