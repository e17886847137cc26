-- Changes its state, suspends in the kind of call that the event names, and records how it ended.
local errand = {}

-- The harness deploys new editions during a run. A handler must end on the one it began with.
local EDITION = 0

local function add(token: number): Change
    return { add = { ["marked" .. token] = 1 } }
end

local function wait_in(self: Self, kind: string, token: number, args: any)
    local peer = self.state.peer
    local patient, fresh = { timeout_ms = args.timeout_ms }, { timeout_ms = args.timeout_ms, fresh = true }
    if kind == "read" then
        world.read(peer, { timeout_ms = args.timeout_ms, max_age_ms = 20 })
    elseif kind == "fresh_read" then
        world.read(peer, fresh)
    elseif kind == "count" then
        world.count(peer, "parcel", fresh)
    elseif kind == "items" then
        world.items(peer, fresh)
    elseif kind == "read_all" then
        world.read_all({ peer, self.id }, fresh)
    elseif kind == "write" then
        world.write(peer, add(token), patient)
    elseif kind == "keyed_write" then
        for _ = 1, 5 do
            if pcall(world.write, peer, add(token), { key = "k" .. token, timeout_ms = 100 }) then
                return
            end
        end
        local ok = pcall(world.write, peer, add(token), { key = "k" .. token, timeout_ms = args.timeout_ms })
        if not ok then
            error({ code = "timeout", message = "no attempt was answered" })
        end
    elseif kind == "call" then
        world.call(peer, "mark", { token = token }, patient)
    elseif kind == "trade" then
        world.trade({ with = peer, give = { parcel = 1 } }, patient)
    elseif kind == "all" then
        world.all({
            function()
                return world.call(peer, "mark", { token = token }, patient)
            end,
            function()
                world.sleep(args.sleep_ms)
                return true
            end,
        })
    elseif kind == "lock" then
        world.lock("turnstile", { hold = false })
        self.state.overlap = self.state.overlap or self.state.holder
        self.state.holder = token
        world.sleep(args.sleep_ms)
        self.state.holder = if self.state.holder == token then nil else token
    else
        world.sleep(args.sleep_ms)
    end
end

local function push(self: Self, field: string, entry: any)
    local entries = self.state[field] or {}
    table.insert(entries, entry)
    self.state[field] = entries
end

function errand.run(self: Self, event: Event): string
    local token = event.args.token
    -- Replay must give the same draw and the same time.
    local stamp = `{EDITION}/{math.random(1000000)}/{world.now()}`
    push(self, "began" .. token, stamp)
    -- Otherwise a read or a trade is waited for with the change still private, and a failover runs the request again.
    if event.args.effect_first then
        world.sleep(1, { hold = false })
    end
    local ok, failure = pcall(wait_in :: (...any) -> any, self, event.args.kind, token, event.args)
    local how = if ok then "ok" else failure.code or tostring(failure)
    push(self, "ended" .. token, { stamp = stamp, how = how })
    return how
end

function errand.mark(self: Self, event: Event): boolean
    local field = "marked" .. event.args.token
    self.state[field] = (self.state[field] or 0) + 1
    return true
end

return errand
