--!nonstrict
-- Each way leads to two equal kept emits, twice. A backup is taken in its first second.

local shop = {}

local function post(way: string)
    for _ = 1, 2 do
        world.emit("sale", way, { keep = true })
    end
end

function shop.post(_: any, event: any)
    post(event.args)
end

function shop.relay(self: any, event: any)
    world.call(self.state.far, "post", event.args)
end

function shop._hear(_: any, event: any)
    post(event.args.context)
end

function shop._tick(self: any)
    self.state.ticks = (self.state.ticks or 0) + 1
    post("tick")
    if self.state.ticks == 2 then
        world.cancel("_tick")
    end
end

function shop.knock(self: any, event: any)
    if not self.state.is_open then
        error({ code = "overloaded", message = "closed" })
    end
    post(event.args)
end

function shop.open(self: any)
    self.state.is_open = true
end

local ways = {}

function ways.timer()
    world.after(2000, "post", "timer")
end

function ways.tick()
    world.every(2000, "_tick")
end

function ways.send(far: string)
    world.send(far, "post", "send")
end

function ways.call(far: string)
    world.call(far, "post", "call", { timeout_ms = 50000, hold = false })
end

function ways.retry(_: string, own: string)
    world.send(own, "knock", "retry")
    world.after(2000, "open")
end

function ways.chain()
    world.after(2000, "relay", "chain")
end

function ways.sleeper()
    world.after(0, "open")
    world.sleep(2000, { hold = false })
    post("sleeper")
end

function ways.reply(far: string, own: string)
    ways.send(far)
    world.sleep(2000, { hold = false })
    world.send(own, "post", "reply", { reply = "_hear", context = "reply" })
end

function shop.begin(self: any, event: any)
    ways[event.args](self.state.far, self.id)
end

return shop
