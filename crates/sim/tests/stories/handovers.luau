-- Steps whose answers depend on nothing but the steps before them. None names a `timeout_ms`.

local errand, steps = {}, {}
local shelf = world.store("shelf")
local FRESH, OPEN = { fresh = true }, { hold = false }

local function outcome(call: (...any) -> ...any, ...: any): any
    local worked, result = pcall(call, ...)
    return if worked then result or true else { result.code, result.had_effect or false }
end

local function add(depot: string): () -> any
    return function()
        return world.call(depot, "add", 1)
    end
end

local function rest(): boolean
    world.sleep(2_200, { hold = true })
    return true
end

function steps.read(_, depot: string)
    return world.read(depot, FRESH).state.n
end

function steps.read_for_long(self: any, depot: string)
    steps.write(self, depot)
    for _ = 1, 12 do
        steps.read(self, depot)
    end
end

function steps.read_own_changes(_, depot: string)
    return { world.read(depot).state.n, (world.count(depot, "gem")) }
end

function steps.read_all(self: any, depot: string)
    local views = world.read_all({ self.id, depot }, FRESH)
    return { views[1].state.n, views[2].state.n }
end

function steps.read_nothing(_, depot: string)
    return outcome(world.read, `{depot}s`, FRESH)
end

function steps.write(_, depot: string)
    world.write(depot, { add = { n = 1 } })
end

function steps.write_if_unchanged(_, depot: string)
    local version = world.write(depot, { add = { n = 1 } })
    world.write(depot, { add = { n = 1 } })
    return outcome(world.write, depot, { add = { n = 100 }, if_version = version })
end

function steps.call(_, depot: string)
    return world.call(depot, "add", 1)
end

function steps.call_openly(_, depot: string)
    return world.call(depot, "add", 1, OPEN)
end

function steps.call_twice_under_a_key(_, depot: string, at: number)
    return { world.call(depot, "add", 1, { key = `{at}` }), world.call(depot, "add", 1, { key = `{at}` }) }
end

function steps.call_a_sleeper(_, depot: string)
    return world.call(depot, "add_slowly")
end

function steps.call_back(_, depot: string)
    return world.call(depot, "add_at_both")
end

function steps.call_in_vain(_, depot: string)
    return { outcome(world.call, depot, "deny"), outcome(world.call, depot, "deny", true) }
end

function steps.give(_, depot: string)
    return outcome(world.trade, { with = depot, give = { gem = 1 } })
end

function steps.give_too_much(_, depot: string)
    return outcome(world.trade, { with = depot, give = { gem = 1_000 } })
end

function steps.take(_, _, _, event: any)
    return event.avatar and outcome(world.trade, { with = event.avatar, take = { gem = 5 } })
end

function steps.mint(_, depot: string)
    world.trade({ with = depot, give = { [world.mint("dust")] = 1 } })
end

function steps.fill_a_spawn(_, depot: string, at: number)
    local box, dust = world.spawn({ name = `box{at}` }), world.mint("dust", { count = 2 })
    world.trade({ { with = box, give = { [dust] = 1 } }, { with = depot, give = { [dust] = 1 } } })
    return (world.items(box))
end

function steps.sleep()
    world.sleep(2_200, OPEN)
end

function steps.lock()
    world.lock("pen", OPEN)
end

function steps.call_beside_a_sleep(_, depot: string)
    return world.all({ add(depot), rest }, OPEN)
end

function steps.call_in_branches(_, depot: string)
    return world.all({ add(depot), add(depot), add(depot) }, OPEN)
end

function steps.trade_beside_a_read(self: any, depot: string)
    return world.all({
        function()
            return steps.give(self, depot)
        end,
        function()
            return steps.read(self, depot)
        end,
        rest,
    }, OPEN)
end

function steps.record(self: any, _, at: number)
    self.state.n += 1
    shelf:set(`{at}`, true)
    return shelf:count()
end

function steps.send(_, depot: string, at: number)
    world.send(depot, "note", at)
end

function steps.plan(_, _, at: number)
    world.after(0, "note", at)
end

function errand.run(self: any, event: any)
    local answers = {}
    for at, step in event.args do
        answers[at] = (steps :: any)[step](self, self.state.depot, at, event) or false
    end
    self.state.answers = answers
    return answers
end

function errand.by_call(self: any, event: any)
    world.send(self.state.depot, "call_for", event.args)
end

function errand.call_for(self: any, event: any)
    self.state.heard = world.call(event.from, "run", event.args, { timeout_ms = 30_000, hold = false })
end

function errand.by_send(self: any, event: any)
    world.send(self.id, "run", event.args)
end

function errand.by_timer(_, event: any)
    world.after(5, "run", event.args)
end

function errand.by_start(self: any, event: any)
    local state = { depot = self.state.depot, n = 0, mail = "", plan = event.args }
    world.spawn({ name = "child", script = "errand", state = state })
end

function errand._init(self: any)
    if self.state.plan then
        errand.run(self, { args = table.clone(self.state.plan) })
    end
end

function errand.add(self: any, event: any)
    self.state.n += event.args
    return self.state.n
end

function errand.add_slowly(self: any)
    self.state.n += 1
    world.sleep(200)
    return self.state.n
end

function errand.add_at_both(self: any, event: any)
    self.state.n += 1
    return world.call(event.from, "add", 1)
end

function errand.deny(self: any, event: any)
    if event.args then
        self.state.n += 1
        world.sleep(0)
    end
    error({ code = "denied", message = "no" })
end

function errand.note(self: any, event: any)
    self.state.mail ..= event.args
end

return errand
