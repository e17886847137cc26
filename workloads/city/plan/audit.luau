--!strict
-- What must hold of each object after a run. The streams' `counted_in` sums show that every follower has caught up.

local authors = require("./authors")
local districts = require("./districts")
local families = require("./families")
local residents = require("./residents")

type State = { [string]: any }
type Rule = (state: State, seed: number, items: { [string]: number }) -> boolean

-- How late a timer may be. It also covers the difference between the driver's clock and the nodes'.
local LATE_MS = 10_000

local function is_recent(unix_ms: number, seed: number): boolean
    return os.time() * 1000 - unix_ms <= families.period_ms(seed) + LATE_MS
end

-- A timer is still running, and no tick has run twice.
local function has_ticked(state: State, seed: number): boolean
    return state.ticked_ms ~= nil
        and is_recent(state.ticked_ms, seed)
        and state.ticks <= (state.ticked_ms - state.began_ms) // families.period_ms(seed) + 1
end

-- A timer that nearly always changes nothing has still noticed when there was something to do.
local function has_reset(state: State, seed: number): boolean
    return not state.tripped_ms or is_recent(state.tripped_ms, seed)
end

local RULES: { [string]: Rule } = {
    lamp = function(state)
        return state.lit == (state.uses % 2 == 1)
    end,
    jukebox = function(state)
        return #state.queue == math.min(state.uses, 8)
    end,
    ballot = function(state)
        local cast = 0
        for _, votes in state.votes do
            cast += votes
        end
        return cast == state.uses
    end,
    stall = function(state, seed, items)
        local ware = families.ware(seed)
        return (items.coins or 0) == state.sold * residents.price(ware)
            and items[residents.WARES[ware]] == families.OPENING_STOCK - state.sold
    end,
    planter = function(state, seed)
        return has_ticked(state, seed) and (state.ticks == 0 or state.height == authors.worth(seed, state.ticks % 60))
    end,
    weathervane = has_ticked,
    trap = has_reset,
    oven = has_reset,
    -- A watch gives its first view even if the lever is never pulled.
    gauge = function(state, seed)
        return state.notch ~= nil and state.reading == authors.worth(seed, state.notch)
    end,
    spotlight = function(state)
        return (state.source == nil) == (state.aim == nil)
    end,
    -- A listener misses an emit only where it is told of a gap.
    signboard = function(state)
        return state.heard == state.issues_seen or (state.gaps > 0 and state.heard < state.issues_seen)
    end,
}

local function audit(object: { id: string, state: State, items: { [string]: number } }): boolean
    local state = object.state
    if state.badge then
        return object.id == residents.PREFIX .. state.badge and residents.audit(state, object.items)
    end
    local district, kind, at = districts.find(state.serial)
    local rule = RULES[kind.family.name]
    return object.id == districts.id(district, kind, at)
        and not state.fault
        and (not rule or rule(state, districts.seed(district, kind), object.items))
end

return audit
