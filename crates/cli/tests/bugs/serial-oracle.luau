-- Races three events at one object through each kind of trouble, and requires an outcome that the same events give when they
-- are sent one after another. It knows nothing of claims: the oracle is the runtime itself, with no rivals.

local PEER = [[
    local peer = {}
    local methods = setmetatable({}, { __index = function(_, name) return world[name] end })
    local function target(event) return event.args.to or event.from end
    function peer.price() return 10 end
    function peer.slow_price() world.sleep(30); return 10 end
    function peer.tally(self) self.state.n = (self.state.n or 0) + 1 end
    function peer.refuse() error({ code = "denied", message = "no" }) end
    function peer.back(_, event) return world.call(target(event), event.args.name, event.args) end
    function peer.late_back(self, event) world.sleep(30); return peer.back(self, event) end
    function peer.hidden_back(_, event) return methods[event.args.verb](target(event), event.args.name, event.args) end
    function peer.guarded_back(_, event) return select(2, pcall(world.call, target(event), event.args.name, event.args)) end
    function peer.forked_back(self, event) return world.all({ function() return peer.back(self, event) end })[1] end
    function peer.routed_back(self, event) return peer[event.args.route](self, event) end
    local function bound(run) return function(_, event) return run(event.from, event.args.name, event.args) end end
    peer.bound_back = bound(world.call)
    function peer.listed_back(_, event)
        for name, run in world do
            if name == event.args.verb then return run(event.from, event.args.name, event.args) end
        end
    end
    local caller = setmetatable({}, { __call = function(_, ...) return world.call(...) end })
    function peer.callable_back(_, event) return caller(event.from, event.args.name, event.args) end
    function peer.thrown_back(_, event)
        local _, thrown = pcall(error, { run = world[event.args.verb] })
        return thrown.run(event.from, event.args.name, event.args)
    end
    function peer.paying_back(self, event) peer.tally(self); return peer.late_back(self, event) end
    function peer.via(_, event)
        return world.call(event.args.far, "back", { to = event.from, name = event.args.name, n = event.args.n })
    end
    function peer.write_back(_, event) world.write(event.from, { set = { owner = event.args.n } }) end
    function peer.add_back(_, event) world.write(event.from, { add = { stock = -1 } }) end
    function peer.gift(_, event) world.trade({ with = event.from, give = { sword = 1 } }) end
    function peer.sell(_, event) world.trade({ with = event.from, take = { coins = 10 }, give = { sword = 1 } }) end
    function peer.gift_via(_, event) world.call(event.args.far, "gift_to", { to = event.from }) end
    function peer.gift_to(_, event) world.trade({ with = event.args.to, give = { sword = 1 } }) end
    function peer.gift_twice(self, event) peer.gift(self, event); peer.gift(self, event) end
    function peer.late_gift(self, event) world.sleep(30); peer.gift(self, event) end
    function peer.forked_gift(self, event) world.all({ function() peer.gift(self, event) end }) end
    function peer.hidden_gift(_, event) methods[event.args.verb]({ with = event.from, give = { sword = 1 } }) end
    function peer.gift_and_fail(self, event) peer.gift(self, event); world.sleep(0); peer.refuse() end
    function peer.busy(self, event)
        self.state.began = true
        world.call(event.args.far, "price")
        self.state.ended = self.state.began
        world.call(event.args.far, "price")
    end
    function peer.knock(self, event)
        self.state.began = true
        world.call(event.from, "visit", event.args)
        self.state.ended = true
    end
    return peer
]]

local RIVALS = 3
local worlds = 0

type World = { it: string, peer: string, far: string, avatars: { string } }

local function new_world(): World
    worlds += 1
    local world = { it = `hall:it{worlds}`, peer = `near:peer{worlds}`, far = `far:peer{worlds}`, avatars = {} }
    for _, id in { world.peer, world.far } do
        sim.spawn(id, { script = "peer", items = { sword = 9 } })
    end
    local state = { stock = 2, gold = 10, queue = { "a", "b" }, seats = {}, peer = world.peer, me = world.it }
    sim.spawn(world.it, { script = "it", state = state, items = { apple = 2, coins = 20 } })
    for n = 1, RIVALS do
        world.avatars[n] = `a{worlds}x{n}`
        sim.spawn(world.avatars[n], { items = { coins = 10 } })
    end
    return world
end

local function start(world: World, name: string, n: number): any
    local args = { n = n, peer = world.peer, far = world.far, me = world.it }
    return sim.start(world.it, name, { avatar = world.avatars[n], args = args, offer = { give = { coins = 10 } } })
end

local function text(value: any): string
    if type(value) ~= "table" then
        return tostring(value)
    end
    local parts = {}
    for key, inner in value do
        table.insert(parts, `{key}={text(inner)}`)
    end
    table.sort(parts)
    return `\{{table.concat(parts, " ")}}`
end

-- Nil for an event that was turned away.
local function answer(pending: any): string?
    local worked, result = pcall(sim.wait, pending)
    if not worked and (result.code == "overloaded" or result.code == "conflict") then
        return nil
    end
    return if worked then text(result) else `error {result.code}`
end

local function outcome(world: World, answers: { [number]: string }): string
    local exists, it = pcall(sim.get, world.it)
    local seen: { [string]: any } = { answers = answers, tally = sim.get(world.peer).state.n }
    if exists then
        it.state.peer, it.state.me = nil, nil
        seen.state, seen.items, seen.book = it.state, it.items, sim.store(world.it, "book")
    end
    for n, avatar in world.avatars do
        seen[`avatar{n}`] = sim.get(avatar).items
    end
    return text(seen)
end

-- What each order of each subset gives.
local function serial_outcomes(events: { string }): { [string]: boolean }
    local outcomes = {}
    local function try(order: { number })
        local world, answers = new_world(), {}
        for _, n in order do
            answers[n] = answer(start(world, events[n], n)) or "turned away with no rival"
        end
        outcomes[outcome(world, answers)] = true
        for n = 1, RIVALS do
            if not table.find(order, n) then
                local longer = table.clone(order)
                table.insert(longer, n)
                try(longer)
            end
        end
    end
    try({})
    return outcomes
end

local function cut(id: string)
    sim.cut(id)
    sim.advance(500)
    sim.heal()
end

local TROUBLES = {
    { name = "nothing" },
    { name = "a slow object", slow = "it" },
    { name = "a slow peer", slow = "peer" },
    { name = "a staggered start", slow = "it", gap_ms = 25 },
    { name = "a wide stagger", slow = "it", gap_ms = 55 },
    { name = "an early crash", slow = "it", after_ms = 30, act = sim.crash, on = "it" },
    { name = "a later crash", slow = "it", after_ms = 70, act = sim.crash, on = "it" },
    { name = "a late crash", slow = "it", gap_ms = 15, after_ms = 110, act = sim.crash, on = "it" },
    { name = "the peer's crash", slow = "it", after_ms = 30, act = sim.crash, on = "peer" },
    { name = "a cut", slow = "it", after_ms = 50, act = cut, on = "it" },
    { name = "the peer's cut", slow = "it", after_ms = 10, act = cut, on = "peer" },
}

-- `handlers` is the body of a script whose table is `it`. The events are `go` unless they are given.
return function(name: string, handlers: string, events: { string }?)
    test(name, function()
        -- A test starts again when it first slows a region, so that comes before any work.
        sim.slow("hall:it", 0)
        sim.slow("near:peer", 0)
        sim.deploy("peer", PEER)
        sim.deploy("it", `local it = \{}\n{handlers}\nreturn it`)
        local names = events or table.create(RIVALS, "go")
        local allowed = serial_outcomes(names)
        for _, trouble in TROUBLES do
            local world, pending, answers, answered = new_world(), {}, {}, 0
            if trouble.slow then
                sim.slow(world[trouble.slow], 40)
            end
            for n = 1, RIVALS do
                pending[n] = start(world, names[n], n)
                sim.advance(trouble.gap_ms or 0)
            end
            if trouble.act then
                sim.advance(trouble.after_ms)
                trouble.act(world[trouble.on])
            end
            for n = 1, RIVALS do
                answers[n] = answer(pending[n])
                answered += if answers[n] then 1 else 0
            end
            sim.heal()
            sim.advance(if trouble.act then 1000 else 100)
            local got = outcome(world, answers)
            assert(allowed[got], `with {trouble.name}, no order gives {got}`)
            assert(answered == RIVALS or trouble.act, `with {trouble.name}, an event was turned away: {got}`)
        end
    end)
end
