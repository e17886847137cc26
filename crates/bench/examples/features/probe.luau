-- One handler for each feature that a script can use. Those that finish later count in `state.n`.
local probe = {}

function probe.echo(_self: Self, event: Event): any
    return event.args
end

function probe.count(self: Self): number
    self.state.n += 1
    return 1
end

function probe.report(_self: Self, event: Event)
    world.send(event.args, "count")
end

-- A watch that was lost for a moment starts again with the current view, which it may have seen.
function probe._changed(self: Self, event: WatchEvent)
    if self.state.seen ~= event.view.version then
        self.state.seen = event.view.version
        world.send(event.view.state.report_to, "count")
    end
end

function probe.read_all(_self: Self, event: Event): number
    return #world.read_all(event.args)
end

function probe.read_each(_self: Self, event: Event): number
    for _, id in event.args do
        world.read(id)
    end
    return #event.args
end

local function for_all(ids: { string }, act: (id: string) -> any): number
    local jobs = {}
    for at, id in ids do
        jobs[at] = function()
            return act(id)
        end
    end
    return #world.all(jobs)
end

function probe.call(_self: Self, event: Event): number
    return for_all(event.args, function(id)
        return world.call(id, "count")
    end)
end

function probe.write(_self: Self, event: Event): number
    return for_all(event.args, function(id)
        return world.write(id, { add = { n = 1 } })
    end)
end

function probe.trade(_self: Self, event: Event): number
    return for_all(event.args, function(id)
        world.trade({ with = id, give = { coins = 1 } })
        return true
    end)
end

function probe.send(self: Self, event: Event)
    for _, id in event.args do
        world.send(id, "report", self.id)
    end
end

function probe.timers(self: Self, event: Event)
    for _, id in event.args do
        world.send(id, "arm", self.id)
    end
end

function probe.arm(_self: Self, event: Event)
    world.after(0, "report", event.args)
end

function probe.watch(_self: Self, event: Event)
    world.watch(event.args, "_changed")
end

function probe.emit(_self: Self, event: Event)
    for number = 1, event.args do
        world.emit("tick", number)
    end
end

function probe.spawn(self: Self, event: Event): number
    for _ = 1, event.args do
        self.state.n += 1
        world.spawn({ name = "child-" .. self.state.n })
    end
    return event.args
end

return probe
