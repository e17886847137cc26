-- Storms end by themselves after a few seconds, so that the cluster can be used again.

local STORM_MS = 3000
local TIMERS = 32

local menace: { [string]: any } = {}

function menace.spin()
    while true do
        pcall(function()
            while true do
            end
        end)
    end
end

function menace.hoard()
    local hoard = {}
    while true do
        table.insert(hoard, table.create(1000, #hoard))
    end
end

function menace.tick()
    for timer = 1, TIMERS do
        world.every(10, "_tick" .. timer, world.now() + STORM_MS)
    end
end

for timer = 1, TIMERS do
    menace["_tick" .. timer] = function(self: Self, event: Event)
        self.state.ticks += 1
        if world.now() > event.args then
            world.cancel(event.name)
        end
    end
end

-- Each message makes two more.
function menace.flood(self: Self, event: Event)
    local until_ms = event.args or world.now() + STORM_MS
    if world.now() < until_ms then
        world.send(self.id, "flood", until_ms)
        world.send(self.state.accomplice, "flood", until_ms)
    end
end

return menace
