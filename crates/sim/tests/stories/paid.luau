-- A shop that is paid first, and then needs something that others have used up.

local pages = world.store("pages")
local shop = {}

local ways: { [string]: (any, string) -> () } = {
    call = function(_, bank)
        world.call(bank, "book", nil, { timeout_ms = 30_000 })
    end,
    keyed_call = function(_, bank)
        world.call(bank, "book", nil, { key = "sale" })
    end,
    write = function(_, bank)
        world.write(bank, { add = { booked = 1 } }, { timeout_ms = 30_000 })
    end,
    grow = function(self)
        self.state.load = string.rep("x", 60_000)
    end,
    mint = function()
        for _ = 1, 60 do
            world.mint("sword", { properties = { rune = string.rep("x", 900) } })
        end
    end,
    store = function()
        pages:set("page", string.rep("x", 60_000))
    end,
    toil = function(_, bank)
        world.call(bank, "toil", nil, { hold = false })
    end,
    audit = function(_, bank)
        world.call(bank, "audit", 900, { hold = false })
    end,
    long_audit = function(_, bank)
        world.call(bank, "audit", 1_700, { hold = false })
    end,
    endless_audit = function(_, bank)
        world.call(bank, "audit", 600_000, { hold = false })
    end,
    enlarge = function(_, bank)
        world.call(bank, "enlarge", nil, { hold = false })
    end,
    toss = function(_, bank)
        world.call(bank, "toss", nil, { hold = false })
    end,
    relayed_toss = function(_, bank)
        world.call("lane:broker", "relay_toss", bank, { hold = false })
    end,
    file = function(_, bank)
        world.call(bank, "file", string.rep("x", 50_000), { hold = false })
    end,
    raffle = function()
        world.call("fair:raffle", "draw")
    end,
    queue = function(_, bank)
        world.call(bank, "serve_at_till", nil, { hold = false })
    end,
    queue_here = function()
        world.lock("till")
        world.sleep(400)
    end,
    caught = function(_, bank)
        pcall(world.call, bank, "ponder", nil, { hold = false })
    end,
    relay = function(_, bank)
        world.call("lane:broker", "relay", bank, { hold = false })
    end,
    ponder = function(_, bank)
        world.call(bank, "ponder", nil, { hold = false })
    end,
}

function shop.sell(self: any, event: any)
    self.state.paid += 1
    world.sleep(100)
    ways[event.args.way](self, event.args.bank)
    self.state.done += 1
end

function shop.book(self: any): string
    self.state.booked += 1
    return string.rep("x", 8_000)
end

function shop.book_under(_, event: any)
    world.call(event.args.bank, "book", nil, { key = event.args.key })
end

function shop.fill(self: any, event: any)
    ways[event.args](self, "")
end

function shop.toil(self: any): number
    local sum = 0
    for step = 1, 1e6 do
        sum += step
    end
    self.state.booked += 1
    return sum
end

function shop.ponder(self: any)
    local booked = self.state.booked
    world.sleep(10, { hold = true })
    self.state.booked = booked + 1
end

function shop.relay(self: any, event: any)
    ways.ponder(self, event.args)
end

function shop.draw(self: any)
    self.state.winner = math.random(6)
    ways.grow(self, "")
end

function shop.relay_toss(self: any, event: any)
    ways.toss(self, event.args)
end

function shop.toss(self: any)
    if math.random(2) == 1 then
        ways.grow(self, "")
    end
end

function shop.enlarge(self: any)
    self.state.booked += 1
    world.sleep(10, { hold = true })
    ways.grow(self, "")
end

function shop.serve_at_till()
    world.lock("till")
    world.sleep(400)
end

function shop.glance(self: any, event: any)
    self.state.booked += 1
    world.sleep(1, { hold = true })
    self.state.booked += world.read(event.args, { max_age_ms = 0 }).state.paid
end

function shop.mine()
    world.mint("ore")
end

function shop.craft(self: any, event: any): boolean
    self.state.paid += 1
    world.sleep(100)
    local is_done
    if event.args == "burn" then
        is_done = pcall(world.burn, "ann/ore")
    elseif event.args == "destroy" then
        is_done = pcall(world.destroy)
    else
        is_done = pcall(world.spawn, { name = "anvil" })
    end
    local sum = 0
    for step = 1, 3e6 do
        sum += step
    end
    return is_done and sum > 0
end

function shop.tally(_, event: any)
    world.write(event.args, { add = { booked = 1 } })
end

function shop.audit(self: any, event: any)
    self.state.booked += 1
    world.sleep(event.args or 2_000, { hold = true })
    self.state.booked -= 1
end

function shop._init(self: any)
    if self.state.is_slow then
        world.sleep(2_000)
    end
end

function shop.order(_, event: any)
    pcall(world.call, event.args, "charge_later", nil, { offer = { give = { coins = 10 } }, key = "order", timeout_ms = 100 })
end

function shop.order_and_wait(_, event: any)
    world.call(event.args, "charge_later", nil, { offer = { give = { coins = 10 } }, key = "order", timeout_ms = 30_000 })
end

function shop.charge_later(self: any, event: any)
    world.sleep(8_000)
    world.trade({ with = event.from, take = { coins = 10 } })
    self.state.paid += 1
end

return shop
