-- Ways to have much on its way at once.

local LOAD = string.rep("x", 50_000)
local flooder = {}

function flooder._init(self: any)
    if self.state.is_trap then
        world.sleep(2e9)
    end
end

function flooder.post(self: any, event: any)
    for _ = 1, 4 do
        self.state.posted = (self.state.posted or 0) + 1
        world.send(event.args, "take", { number = self.state.posted, load = LOAD })
    end
end

function flooder.flood(_: any, event: any)
    world.every(200, "_flood", event.args)
end

function flooder._flood(_: any, event: any)
    flooder.post({ state = {} }, event)
end

function flooder.take(self: any, event: any)
    self.state.is_disordered = self.state.is_disordered or event.args.number ~= (self.state.taken or 0) + 1
    self.state.taken = event.args.number
end

function flooder.sum(_: any, event: any): number
    local sum = 0
    for _, view in world.read_all(event.args, { timeout_ms = 20_000 }) do
        sum += view.state.n
    end
    return sum
end

function flooder.follow(_: any, event: any)
    for _, id in event.args do
        world.watch(id, "_seen")
    end
end

function flooder._seen(self: any, event: any)
    self.state[event.view.id] = event.view.state.n
end

function flooder.shout()
    for _ = 1, 16 do
        world.emit("shout", LOAD)
    end
end

function flooder.scribble(self: any)
    self.state.n = (self.state.n or 0) + 1
    self.state.load = string.rep(tostring(self.state.n % 10), #LOAD)
end

function flooder.bounce(self: any, event: any)
    world.write(event.args, { set = { load = LOAD } })
    self.state.bounced = true
end

return flooder
