-- What greedy creators deploy. Each handler takes as much of something as the limits let it.
local glutton = {}

local BULK = string.rep("x", 60000)
local MONTH_MS = 30 * 24 * 3600 * 1000

function glutton._init(self: Self)
    if self.state.is_trap then
        world.sleep(MONTH_MS)
    end
end

function glutton.breed_sleepers()
    world.every(10, "_breed")
end

function glutton._breed(self: Self)
    for _ = 1, 4 do
        world.send(self.id, "_sleep", BULK)
    end
end

function glutton._sleep()
    world.sleep(MONTH_MS)
end

function glutton.pester(_self: Self, event: Event)
    for _ = 1, event.args.times do
        world.send(event.args.id, "page")
    end
end

function glutton.ask(_self: Self, event: Event)
    world.call(event.args.id, event.args.name, nil, { timeout_ms = 60000 })
end

function glutton.dawdle(self: Self)
    self.state.has_dawdled = true
    world.sleep(59000)
end

function glutton.page(self: Self): string
    self.state.pages = (self.state.pages or 0) + 1
    return BULK
end

function glutton.run_away()
    world.every(100, "_burn")
end

function glutton._burn(): number
    local ash = 0
    for step = 1, 1000000 do
        ash += step % 7
    end
    return ash
end

return glutton
