-- Ways to fill a shard.

local filler = {}

function filler.timers(_: any, event: any)
    for number = 1, 100 do
        world.after(1e9, "_ring", nil, { id = event.args * 100 + number })
    end
end

function filler.ticks(_: any, event: any)
    for number = 1, 100 do
        world.every(1e9, "_ring", nil, { id = event.args * 100 + number })
    end
end

function filler._ring() end

function filler.sleepers(self: any)
    for _ = 1, 100 do
        world.send(self.id, "_nap")
    end
end

function filler.locks(self: any, event: any)
    for number = 1, 10 do
        world.send(self.id, "_nap", `{event.args}-{number}`)
    end
end

function filler._nap(_: any, event: any)
    for number = 1, if event.args then 10 else 0 do
        world.lock(`{event.args}-{number}`)
    end
    world.sleep(2e9)
end

return filler
