-- Handlers that need a lost shard, and handlers that come after them.

local booth = {}

function booth.sell(_: any, event: any)
    world.trade({ with = event.avatar, take = { coins = 1 } })
end

function booth.admit(_: any, event: any)
    world.trade({ with = event.args, give = { ticket = 1 } })
    return (world.count(event.args, "ticket"))
end

function booth.count_coins(_: any, event: any)
    return (world.count(event.args, "coins", { fresh = true }))
end

function booth.look(self: any, event: any)
    self.state.looks = (self.state.looks or 0) + 1
    world.read(event.args, { fresh = true })
end

function booth.knock(self: any)
    self.state.knocks = (self.state.knocks or 0) + 1
end

function booth.relay(_: any, event: any)
    world.send(event.args.to, event.args.name, event.args.args)
end

function booth.book(self: any, event: any)
    if not self.state.booked then
        if event.args then
            world.call(event.args, "knock")
        end
        self.state.booked = true
    end
end

-- It calls after an earlier wait, so it needs the gate.
function booth.tour(_: any, event: any)
    world.trade({ with = event.args, give = { ticket = 1 } })
    world.read(event.args, { fresh = true })
    world.call(event.args, "knock")
end

function booth.nap(self: any, event: any)
    self.state.naps = (self.state.naps or 0) + 1
    world.sleep(event.args)
end

function booth.greet(_: any, event: any)
    world.write(event.args, { add = { greetings = 1 } })
end

function booth.pester(_: any, event: any)
    pcall(world.write, event.args, { add = { greetings = 1 } })
    world.write(event.args, { add = { greetings = 1 } })
end

return booth
