--!strict
-- The world of the workload `arena`: its venues, its pilots, and what must hold for each of them at the end.

type Fields = { [string]: any }

local speedway = {}

local VENUE_SHARE = 0.6
local OPENING_CREDITS = 100_000_000
local CATALOGUE = {
    { item = "nitro", price = 15, stars = 1 },
    { item = "rocket", price = 40, stars = 1 },
    { item = "plating", price = 120, stars = 2 },
    { item = "gold-rims", price = 900, stars = 3 },
}
local STOCK: { [string]: number } = { nitro = 100_000_000, rocket = 100_000_000, plating = 100_000_000 }
local GUNS = { "chaingun", "railgun", "flamer" }
local CLANS = { "rust", "apex", "volt" }

speedway.CATALOGUE = CATALOGUE

function speedway.team(number: number): string
    return if number % 2 == 0 then "red" else "blue"
end

function speedway.profile(badge: number): Fields
    return { callsign = "Racer_" .. badge, clan = CLANS[badge % 5], team = speedway.team(badge) }
end

function speedway.loadout(badge: number): { gun: { kind: string, level: number }, armour: number, decals: { string } }
    local gun = { kind = GUNS[badge % 3 + 1], level = badge % 7 }
    return { gun = gun, armour = badge % 4, decals = { "flames", "number-" .. badge % 100 } }
end

function speedway.stars(badge: number): number
    return badge // 3 % 3 + 1
end

function speedway.power(badge: number): number
    return 40 + badge % 25
end

-- A car follows from its badge and tick, so an answer that names the tick it saw can be worked out again.
function speedway.car(badge: number, tick: number): { position: vector, velocity: vector, tick: number }
    return {
        position = vector.create((badge * 37 + tick * 11) % 400, tick % 5, (badge * 91 + tick * 7) % 400),
        velocity = vector.create((badge + tick * 3) % 70 - 8, 0, (badge * 5 + tick) % 41 - 20),
        tick = tick,
    }
end

-- Where a venue's gate or sentry of this number stands.
function speedway.place(number: number): vector
    return vector.create(80 + number * 53 % 240, 8, 80 + number * 101 % 240)
end

local slots: { { kind: string, number: number, state: (number: number) -> Fields } } = {}
local counts: { [string]: number } = {}
speedway.counts = counts

local function add(kind: string, count: number, state: (number: number) -> Fields)
    counts[kind] = count
    for number = 1, count do
        table.insert(slots, { kind = kind, number = number, state = state })
    end
end

local function always(state: Fields): (number: number) -> Fields
    return function(_number: number): Fields
        return state
    end
end

add("checkpoint", 14, function(number: number): Fields
    local gate = { centre = speedway.place(number), radius = 260, forward = vector.create(1, 0, 0) }
    return { gate = gate, crossings = 0, recent = {} }
end)
add("sentry-gun", 8, function(number: number): Fields
    return { team = speedway.team(number), mount = speedway.place(number) }
end)
add("supply-crate", 12, always({ rams = 0, drops = 0, respawns = 0 }))
add("pit-shop", 2, always({ catalogue = CATALOGUE, pit_stops = 0, sales = { nitro = 0, rocket = 0, plating = 0 } }))
add("minimap", 1, always({}))
add("referee", 1, always({ feed = {} }))
add("finish-line", 1, always({ par_ms = 60_000 }))
add("team-radio", 1, always({ transmissions = 0, channels = { red = {}, blue = {} } }))

function speedway.venues(n: number): number
    return math.max(1, n * VENUE_SHARE // #slots)
end

function speedway.pilots(n: number): number
    return n - speedway.venues(n) * #slots
end

function speedway.id(venue: number, kind: string, number: number): string
    return `speedway{venue}:{kind}-{number}`
end

function speedway.object(i: number, n: number): Fields
    local badge = i - speedway.venues(n) * #slots
    if badge <= 0 then
        local slot = slots[(i - 1) % #slots + 1]
        local id = speedway.id((i - 1) // #slots + 1, slot.kind, slot.number)
        local items = if slot.kind == "pit-shop" then STOCK else nil
        return { id = id, script = slot.kind, state = slot.state(slot.number), items = items }
    end
    local state = {
        profile = speedway.profile(badge),
        loadout = speedway.loadout(badge),
        car = speedway.car(badge, 0),
        engine = { power = speedway.power(badge) },
        career = { damage = 0, wrecks = 0, medals = {} },
        hull = 100,
        boosts = 0,
        hits_taken = 0,
        medals_won = 0,
    }
    local items = { credit = OPENING_CREDITS, ["licence-star"] = speedway.stars(badge) }
    return { id = "pilot-" .. badge, script = "pilot", state = state, items = items }
end

local function worth(items: { [string]: number }): number
    local credits = 0
    for _, good in CATALOGUE do
        credits += (items[good.item] or 0) * good.price
    end
    return credits
end

function speedway.audit(found: Fields): boolean
    local state, items: { [string]: number } = found.state, found.items
    local tally: { [string]: number } = found.state
    if state.career then
        local medals, wrecks: number = 0, state.career.wrecks
        for _, count: number in state.career.medals do
            medals += count
        end
        local car = speedway.car(tonumber(string.match(state.profile.callsign, "%d+")) or 0, state.car.tick)
        return medals == tally.medals_won
            and state.career.damage == wrecks * 100 + 100 - tally.hull
            and state.car.position == car.position
            and items.credit + worth(items) == OPENING_CREDITS
    elseif state.sales then
        for item, sold: number in state.sales do
            if items[item] ~= STOCK[item] - sold then
                return false
            end
        end
        return (items.credit or 0) == worth(state.sales)
    elseif state.gate then
        return #state.recent == math.min(tally.crossings, 4)
    elseif state.drops then
        return tally.drops - tally.respawns == (if state.taken_by then 1 else 0)
    elseif state.channels then
        return #state.channels.red <= 8 and #state.channels.blue <= 8
    end
    return not state.feed or #state.feed <= 6
end

return speedway
