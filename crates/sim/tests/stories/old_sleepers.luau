-- Release 62b93f0 wrote old_sleepers.jsonl: a backup with one sleeper for each of these ends, at `yard:END`, all by ann.

local pages = world.store("pages")
local sleeper, ends = {}, {}

local function page(): string
    return string.rep("x", 30_000)
end

function ends.stores()
    for number = 1, 30 do
        pages:set(tostring(number), page())
    end
end

function ends.sends(id: string)
    for _ = 1, 30 do
        world.send(id, "_glance", page())
        world.write(id, { add = { n = 1 } })
    end
end

function ends.writes(id: string)
    for number = 1, 30 do
        world.spawn({ name = "box" .. number })
        world.write("yard:box" .. number, { set = { load = page() } })
    end
    local function write()
        world.write(id, { set = { load = page() } })
    end
    world.all(table.create(10, write))
end

function ends.calls(id: string)
    world.call(id, "_fill")
end

function ends.sleeps()
    local held = { buffer.create(250_000), buffer.create(250_000), buffer.create(250_000) }
    world.sleep(#held)
end

function ends.sends_after_a_failure(id: string)
    world.send("yard:nothing", "_glance")
    world.sleep(500)
    ends.stores()
    world.sleep(500)
    world.send(id, "_glance")
end

function sleeper._glance() end

function sleeper._fill()
    ends.stores()
end

function sleeper.begin(self: any, event: any)
    world.send(self.id, "_sleep", event.args)
end

function sleeper._sleep(self: any, event: any)
    self.state.paid = true
    repeat
        world.sleep(1_000)
    until self.state.released
    ends[event.args](self.id)
    self.state.done = true
end

return sleeper
