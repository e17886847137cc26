--!nonstrict
-- Keeps whatever it is given, in every place where a ledger can hold a value.

local hoard = {}

local DAY = 86400000

function hoard.keep(self: any, event: any)
    self.state.kept = event.args
end

function hoard.store(_: any, event: any)
    world.store("shelf"):set("kept", { inner = event.args })
end

function hoard.plan(_: any, event: any)
    world.after(DAY, "_ring", event.args)
end

function hoard._ring() end

function hoard.watch(_: any, event: any)
    world.watch(event.args, "_ring")
end

function hoard.echo(self: any, event: any)
    self.state.echoes = (self.state.echoes or 0) + 1
    return event.args
end

function hoard.fail()
    error("not finished")
end

function hoard.send(_: any, event: any)
    world.send(event.args.to, event.args.name, event.args.value)
end

function hoard.call(_: any, event: any)
    local args = event.args
    return world.call(args.to, args.name, args.value, { key = args.key, timeout_ms = 60000 })
end

function hoard.doze(self: any, event: any)
    self.state.dozes = (self.state.dozes or 0) + 1
    world.sleep(event.args and event.args.ms or DAY)
    if event.args and event.args.fails then
        error({ code = "denied", message = "shut" })
    end
    return "rested"
end

function hoard.give(_: any, event: any)
    world.trade({ with = event.args, give = { coins = 1 } })
end

function hoard.pose_as_watch(_: any, event: any)
    world.every(50, "_watch_lost", event.args)
end

function hoard._watch_lost()
    world.cancel("_watch_lost")
    world.sleep(1)
    error("not finished")
end

function hoard.send_and_go(_: any, event: any)
    world.send(event.args, "echo")
    world.destroy()
end

function hoard.fill_timers(_: any, event: any)
    for number = 1, 1000 do
        world.after(DAY, "_ring", nil, { id = `{event.args}-{number}` })
    end
end

function hoard.fill_stores_and_watches()
    for number = 1, 64 do
        world.store(`store{number}`):set("kept", number)
        world.watch(`target{number}`, "_ring")
    end
end

function hoard.call_often(self: any, event: any)
    while true do
        if not pcall(world.call, event.args, "echo", nil, { timeout_ms = 2000 }) then
            self.state.failed = true
        end
        world.sleep(100)
    end
end

return hoard
