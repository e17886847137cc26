--!nonstrict
-- Errands whose outcomes do not depend on their order. Each step of one leaves a mark of its own, so a lost or repeated step shows.

local twin = {}
local PATIENT = { timeout_ms = 50000, hold = false }

local function mark(name: string)
    local marks = world.store("marks")
    marks:set(name, (marks:get(name) or 0) + 1)
end

local steps = {}

function steps.sleep(step: any)
    world.sleep(step.ms, { hold = false })
end

function steps.lock(step: any)
    world.send(step.to, "queue", step)
end

function steps.store(step: any)
    world.store("values"):set(step.name, step.value)
end

function steps.read(step: any)
    world.read(step.to, { fresh = true, timeout_ms = 50000 })
end

function steps.write(step: any)
    world.write(step.to, { add = { n = 1 } }, PATIENT)
end

function steps.call(step: any)
    return world.call(step.to, "echo", step, PATIENT)
end

function steps.keyed_call(step: any)
    return world.call(step.to, "echo", step, { key = step.name, timeout_ms = 50000, hold = false })
end

function steps.failed_call(step: any)
    local _, problem = pcall(world.call, step.to, "fail", step, PATIENT)
    return problem.code
end

function steps.send(step: any)
    world.send(step.to, "echo", step)
end

function steps.failed_send(step: any)
    world.send(step.to, "fail", step)
end

function steps.refused_send(step: any)
    world.send("no:one", "echo", step)
end

function steps.ask(step: any)
    world.send(step.to, "echo", step, { reply = "_hear", context = step.name })
end

function steps.timer(step: any)
    world.after(step.ms, "echo", step, { id = step.name })
end

function steps.watch(step: any)
    world.watch(step.to, "_see")
end

function steps.give(step: any)
    world.trade({ with = step.to, give = { coins = 1 } }, { timeout_ms = 50000 })
end

function steps.mint()
    world.mint("gem")
end

function steps.emit(step: any)
    world.emit("sale", step.name, { keep = true })
end

function steps.voucher(step: any)
    world.send(world.spawn({ name = step.name, script = "twin" }), "redeem", step)
end

function steps.listen(step: any)
    world.listen(step.to, "cry", "_overhear")
end

function steps.ticks(step: any)
    world.every(10 + step.ms, "_tick", step.name, { id = step.name })
end

-- It has a target of its own, since a send with a reply is `overloaded` behind it.
function steps.retried_send(step: any)
    local door = world.spawn({ name = step.name, script = "twin" })
    world.send(door, "unbar", step)
    world.send(door, "knock", step)
end

-- Later sends to its target wait behind it.
function steps.blocking_send(step: any)
    world.send(step.to, "unbar", step)
    world.send(step.to, "knock", step)
end

function steps.returned_send(step: any)
    world.send(world.spawn({ name = step.name, script = "sprout", state = { ms = step.ms } }), "knock", step.name)
end

function steps.start(step: any)
    world.spawn({ name = step.name, script = "sprout", state = { ms = step.ms, to = step.to } })
end

function steps.offer(step: any)
    return world.call(step.to, "take", step, { offer = { give = { coins = 1 } }, timeout_ms = 50000, hold = false })
end

function steps.charge(_: any, event: any)
    return (pcall(world.trade, { with = event.avatar, take = { coins = 1 } }, { timeout_ms = 50000 }))
end

function steps.draw(step: any)
    world.call(step.to, "draw", nil, { key = step.name, timeout_ms = 50000, hold = false })
end

function steps.forge(step: any)
    world.mint("sword", { properties = { name = step.name } })
end

function twin.run(_: any, event: any)
    local results = {}
    for _, step in event.args do
        results[step.name] = steps[step.kind](step, event)
        mark(step.name)
    end
    return results
end

function twin.echo(_: any, event: any)
    world.sleep(event.args.ms, { hold = false })
    mark(`echo {event.args.name}`)
    return event.args.value
end

function twin.queue(self: any, event: any)
    for number = 1, event.args.locks do
        world.lock(`booth{number}`, { hold = false })
    end
    twin.echo(self, event)
end

function twin.fail(self: any, event: any)
    twin.echo(self, event)
    error({ code = "denied", message = event.args.name })
end

function twin.redeem(_: any, event: any)
    world.destroy()
    return world.call(event.args.to, "echo", event.args, { timeout_ms = 50000 })
end

function twin.unbar(_: any, event: any)
    world.after(event.args.ms, "echo", event.args, { id = event.args.name })
end

function twin.knock(_: any, event: any)
    if not world.store("marks"):get(`echo {event.args.name}`) then
        error({ code = "stale", message = "not yet" })
    end
    mark(`knock {event.args.name}`)
end

function twin.take(_: any, event: any)
    world.sleep(event.args.ms, { hold = false })
    world.trade({ with = event.from, take = { coins = 1 } }, { timeout_ms = 50000 })
end

function twin.draw()
    return math.random()
end

function twin.sense(_: any, event: any)
    for number = 1, event.args do
        world.sense(`_sense{number}`, vector.zero, number)
    end
end

for number = 1, 64 do
    twin[`_sense{number}`] = function(_: any, event: any)
        mark(`sensor {number}: {#event.args.entered} entered and {#event.args.left} left`)
    end
end

-- With `stores`, it also takes as many stores and watches as an object may have.
function twin.hoard(_: any, event: any)
    for number = event.args.first, event.args.last do
        world.after(1e9, "_see", string.rep("x", 400), { id = number })
    end
    for number = 1, event.args.stores or 0 do
        world.store(string.format("%064d", number)):set(string.rep("k", 128), number)
        world.watch(`nowhere:{number}`, "_see")
    end
end

function twin.cry(self: any)
    world.emit("cry", self.id)
end

function twin._overhear(_: any, event: any)
    mark(`heard {event.args.data}`)
end

function twin._tick(_: any, event: any)
    mark(`tick {event.args}`)
    if world.store("marks"):get(`tick {event.args}`) == 3 then
        world.cancel("_tick", event.args)
    end
end

function twin._hear(_: any, event: any)
    mark(`reply {event.args.context} {event.args.error and event.args.error.message}`)
end

function twin._see(_: any, event: any)
    world.store("seen"):set(event.view.id, event.view.state.n)
end

return twin
