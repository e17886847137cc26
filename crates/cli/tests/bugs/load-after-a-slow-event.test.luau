-- A steady load that was served in full before one slow event is served in full again after it.

local STALL = [[
    local function look(event, times) for _ = 1, times do world.read(event.avatar, { fresh = true }) end end
    local function buy(event) world.trade({ with = event.avatar, take = { coins = 1 }, give = { apple = 1 } }) end
    return {
        buy = function(_, event) buy(event) end,
        browse = function(_, event) look(event, 1); buy(event) end,
        chat = function(_, event) look(event, 14) end,
    }]]
local GAP_MS = 40

local function start(name: string): any
    return sim.start("market:stall", name, { avatar = "ada", offer = { give = { coins = 1 }, want = { apple = 1 } } })
end

local function buy_for(ms: number): { any }
    local pending = {}
    for index = 1, ms // GAP_MS do
        pending[index] = start(if index % 2 == 0 then "buy" else "browse")
        sim.advance(GAP_MS)
    end
    return pending
end

-- Keeps the load going for 32 s, and counts the refusals among the purchases of its last 2 s.
local function refused_in_the_end(has_slow_event: boolean): number
    sim.deploy("stall", STALL)
    sim.spawn("market:stall", { script = "stall", items = { apple = 10000 } })
    sim.spawn("ada", { items = { coins = 10000 } })
    sim.slow("ada", 40)
    buy_for(2000)
    if has_slow_event then
        start("chat")
    end
    buy_for(28000)
    local refused = 0
    for _, pending in buy_for(2000) do
        local worked, failure = pcall(sim.wait, pending)
        if not worked then
            expect(failure.code, "overloaded")
            expect(failure.message, "too many of this avatar's events are waiting for this object")
            refused += 1
        end
    end
    return refused
end

test("an avatar's purchases of two kinds are all served", function()
    expect(refused_in_the_end(false), 0)
end)

test("they are again after one slow event", function()
    local refused = refused_in_the_end(true)
    assert(refused == 0, `{refused} of 50 are still refused`)
end)
