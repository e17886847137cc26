local gate = {}
local store = world.store("s")

function gate.visit(self: Self)
    self.state.visits += 1
end

function gate.in_state(self: Self): number
    local visits = self.state.visits
    world.sleep(500)
    if self.state.visits < 100 then
        self.state.visits = visits + 1
    end
    return visits + 1
end

function gate.in_store(_self: Self): number
    local visits = store:get("visits") or 0
    world.sleep(500)
    print("so far", store:get("visits"))
    store:set("visits", visits + 1)
    return visits + 1
end

function gate.in_table(_self: Self): number
    local visits = store:get("book").visits
    world.sleep(500)
    store:get("book").visits = visits + 1
    return visits + 1
end

function gate.by_count(): number
    local number = store:count()
    world.sleep(500)
    store:set(`ticket {number}`, true)
    return number
end

function gate._init()
    store:set("book", { visits = 0 })
end

function gate.after_an_effect(self: Self, event: Event): number
    self.state.begun = (self.state.begun or 0) + 1
    return (gate :: any)[event.args](self)
end

function gate.under_a_lock(self: Self): number
    local visits = self.state.visits
    world.lock("turnstile")
    world.sleep(100)
    self.state.visits = visits + 1
    return visits + 1
end

function gate.changes_its_mind(self: Self): string
    if self.state.visits > 0 then
        world.sleep(1000)
        return "slept anew"
    end
    world.lock("turnstile")
    world.sleep(100)
    self.state.visits += 1
    return "visited"
end

function gate.plan()
    world.after(0, "_slow_visit")
end

function gate._slow_visit(self: Self)
    local visits = self.state.visits
    world.sleep(10000)
    self.state.visits = visits + 1
end

function gate.sell(self: Self, event: AvatarEvent): string
    if self.state.left == 0 then
        return "sold out"
    end
    world.sleep(500)
    world.trade({ with = event.avatar, take = { coins = 10 }, give = { apple = 1 } })
    self.state.left -= 1
    return "sold"
end

function gate.roll(_self: Self, event: AvatarEvent)
    local prize = if math.random(2) == 1 then "apple" else "dragon"
    world.trade({ with = event.avatar, take = { coins = 10 }, give = { [prize] = 1 } })
end

return gate
