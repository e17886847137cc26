-- Every handler makes a few calls at random, on a few objects of two creators that come and go.

local NAMES = { "a", "b", "c", "d" }
local TIMES = { 0, 0.5, 1, 10, 50, 400, 60000, 2 ^ 32 - 1, 2 ^ 53 }

local function any<T>(choices: { T }): T
    return choices[math.random(#choices)]
end

local function target(self: any): string
    return any(self.state.regions) .. ":" .. any(NAMES)
end

local function options(): any
    return any({ {}, { timeout_ms = any(TIMES) } })
end

local function act(self: any, event: any, depth: number)
    local choice = math.random(24)
    if choice == 1 then
        world.destroy()
    elseif choice <= 3 then
        local name = any(NAMES)
        local script = if name == "d" then any({ "chaos", "missing" }) else "chaos"
        world.spawn({ name = name, script = script, state = { regions = self.state.regions } })
    elseif choice <= 5 then
        world.sleep(any({ 0, 1, 10, 50, 400 }))
    elseif choice == 6 then
        world.lock(any(NAMES))
    elseif choice == 7 then
        world.after(any(TIMES), any({ "_tick", "_seen", "go" }))
    elseif choice == 8 then
        world.every(any({ 50, 400, 2 ^ 38 }), "_tick")
    elseif choice == 9 then
        world.cancel("_tick")
    elseif choice == 10 then
        world.watch(target(self), "_seen", { max_age_ms = any(TIMES), max_hz = any({ 1e-300, 1, 20 }) })
    elseif choice == 11 then
        world.unwatch(target(self))
    elseif choice == 12 then
        world.send(target(self), any({ "go", "none" }))
    elseif choice == 13 then
        local offer = { give = { coins = math.random(3) } }
        world.call(target(self), "go", nil, { offer = offer, key = any({ "k", tostring(math.random(99)) }) })
    elseif choice == 14 then
        world.write(target(self), { add = { n = any({ 1, 1e308 }) } }, options())
    elseif choice <= 16 then
        world.trade({ with = target(self), give = { coins = math.random(0, 3) } }, options())
    elseif choice == 17 then
        world.trade({ with = event.from or event.avatar, take = { coins = 1 } }, options())
    elseif choice == 18 then
        world.emit("saw", world.read(target(self), any({ { fresh = true }, { max_age_ms = any(TIMES) } })).version)
    elseif choice == 19 then
        world.items(target(self), options())
    elseif choice == 20 then
        world.read_all({ target(self), target(self) }, options())
    elseif choice == 21 then
        for _ = 1, any({ 1e3, 2e5 }) do
        end
    elseif choice == 22 and depth < 2 then
        local function branch()
            act(self, event, depth + 1)
            act(self, event, depth + 1)
        end
        world.all({ branch, branch })
    else
        local n = self.state.n or 0
        if math.random(2) == 1 then
            world.sleep(1)
        end
        self.state.n = n % 1e9 + 1
    end
end

local function go(self: any, event: any)
    for _ = 1, math.random(6) do
        if math.random(8) == 1 then
            act(self, event, 0)
        else
            pcall(act, self, event, 0)
        end
    end
end

return { go = go, _init = go, _tick = go, _seen = go, _watch_lost = go }
