--!nonstrict
-- Scripts written the ordinary way, with no locks unless they say so.

local shop = {}

local function sell(event: any, price: number)
    world.trade({ with = event.avatar, take = { coins = price }, give = { apple = 1 } }, { timeout_ms = 10000 })
end

function shop.buy(self: any, event: any)
    if event.args == "after a sleep" then
        world.sleep(100)
    elseif event.args == "after a count" then
        assert(world.count(event.avatar, "coins") >= 10, "too poor")
    elseif event.args == "after a fresh count" then
        assert(world.count(event.avatar, "coins", { fresh = true }) >= 10, "too poor")
    end
    local left = self.state.stock.left
    print(left)
    if left == 0 then
        return "sold out"
    end
    if event.args == "beside a read" then
        world.all({
            function()
                sell(event, self.state.price)
            end,
            function()
                world.read(event.avatar, { fresh = true })
                world.read(event.avatar, { fresh = true })
            end,
        })
    else
        sell(event, self.state.price)
    end
    self.state.stock.left -= 1
    assert(event.args ~= "and fail", "the till is jammed")
    return left
end

function shop.buy_for_the_till(self: any, event: any)
    if world.count(self.id, "coins") < 30 then
        sell(event, 10)
    end
end

function shop.read_twice(self: any, event: any)
    local function read(timeout_ms: number)
        return function()
            return (pcall(world.read, event.args, { timeout_ms = timeout_ms }))
        end
    end
    -- The calls come in another order when the first branch need not wait.
    local function twice()
        return not read(1)() and read(2000)()
    end
    return world.all({ twice, read(1), read(2000) })
end

function shop.buy_last(_: any, event: any)
    world.trade({ with = event.avatar, give = { apple = 1 } })
    world.destroy()
end

function shop.collect(_: any, event: any)
    world.trade({ with = event.avatar, take = { coins = 10 } })
end

function shop.flip_price(self: any)
    self.state.price = self.state.price % 10 + 1
end

function shop.read_and_flip(self: any, event: any)
    world.read(event.args)
    shop.flip_price(self)
    self.state.trail ..= "flipped "
end

function shop.roll(self: any, event: any)
    local roll = math.random(1e9)
    world.read(`{event.args}:{roll}-{self.state.price}`)
end

function shop.guard(self: any, event: any)
    local stock = self.state.stock
    self.state.busy = true
    world.send(self.id, "note", "sent")
    world.after(0, "note", "rang")
    stock.seen = world.read(event.args.id).state.n
    assert(not event.args.fails, "turned away")
    return { stock.seen, world.read(self.id, { fresh = true }).state.busy }
end

function shop.note(self: any, event: any)
    self.state.trail ..= `{event.args} `
end

function shop.note_and_read(self: any, event: any)
    self.state.trail = "first "
    world.read(event.args)
end

function shop.relay(_: any, event: any)
    world.send(event.args.to, "note_and_read", event.args.read)
    world.send(event.args.to, "note", "second")
end

function shop.sum(self: any, event: any)
    local branches = {}
    for index, id in event.args.ids do
        branches[index] = function()
            self.state.n += world.read(id, event.args.opts).state.n
            self.state.trail ..= index
        end
    end
    world.all(branches)
end

function shop.write_and_read(self: any, event: any)
    world.write(event.args, { add = { n = 1 } })
    self.state.n += 1
    world.read(self.id)
    error({ code = "stale", message = "too late" })
end

function shop.score(self: any, event: any)
    if event.args.has_effect then
        self.state.n += 1
    end
    local points = self.state.stock[event.args.name] or 0
    world.sleep(50)
    self.state.stock[event.args.name] = points + 1
end

function shop.age(self: any, event: any)
    local price = if event.args.is_first then nil else self.state.price
    local view = world.read(event.args.id, event.args.opts)
    price = price or self.state.price
    sell(event, 10)
    return { price = price, n = view.state.n, as_of = world.now() - view.age_ms, age_ms = view.age_ms }
end

function shop.look_after(self: any, event: any)
    if self.state.price == 10 then
        world.read(event.args, { fresh = true })
    end
    sell(event, 10)
    return world.read(event.args, { fresh = true }).state.n
end

function shop.arm(_: any, event: any)
    if event.args.ms then
        world.after(event.args.ms, "_ring", event.args.read, { id = "bell" })
    else
        world.cancel("_ring", "bell")
    end
end

function shop._ring(self: any, event: any)
    world.read(event.args, { fresh = true })
    self.state.trail ..= "rang "
end

function shop.follow(self: any, event: any)
    self.state.gauge = event.args.gauge
    world.watch(event.args.id, event.args.handler)
end

function shop._fade(self: any, event: any)
    print(event.view.state.n)
    if self.state.n ~= event.view.state.n then
        world.sleep(if event.view.state.n == 1 then 2000 else 1)
        self.state.n = event.view.state.n
    end
end

function shop._copy(self: any, event: any)
    if event.view.state.n == 1 then
        world.read(self.state.gauge)
    end
    self.state.n = event.view.state.n
end

return shop
