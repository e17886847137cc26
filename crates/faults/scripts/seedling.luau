-- A seedling's start leaves one mark on its plot, and fails until the seedling has been watered. Plots run this too.
-- The harness deploys it a second time with a higher version, as the script that a seedling is upgraded to.
local seedling = { state_version = 1 }

local function require_water(state: State, code: string)
    if not state.is_watered then
        error({ code = code, message = "dry" })
    end
end

local function start(self: Self)
    local shape, plot = self.state.shape, self.state.plot
    self.state.starts += 1
    if shape == "caught_write" then
        pcall(world.write, plot, { add = { [self.id] = 1 } }, { timeout_ms = 1 })
    elseif shape == "slow_call" then
        world.call(plot, "mark_slowly", nil, { timeout_ms = 100 })
    elseif shape == "call_back" then
        world.call(plot, "mark_and_call_back")
    elseif shape == "failing_call" then
        world.call(plot, "mark_if_watered")
    else
        local ok, failure = pcall(world.call, plot, "mark_if_watered")
        if not ok then
            self.state.has_backed_off = true
            world.sleep(100)
            error(failure)
        end
    end
    require_water(self.state, "denied")
end

function seedling._init(self: Self)
    if self.state.starts_in == "_init" then
        start(self)
    end
end

function seedling._upgrade(self: Self)
    start(self)
end

function seedling.ping(): boolean
    return true
end

local function mark(self: Self, event: Event)
    local from = event.from :: string
    self.state[from] = (self.state[from] or 0) + 1
end

function seedling.mark_slowly(self: Self, event: Event)
    mark(self, event)
    world.sleep(300)
end

function seedling.mark_and_call_back(self: Self, event: Event)
    mark(self, event)
    world.call(event.from :: string, "ping")
end

function seedling.mark_if_watered(self: Self, event: Event)
    require_water(world.read(event.from :: string, { fresh = true }).state, "timeout")
    mark(self, event)
end

return seedling
