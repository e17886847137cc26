--!strict
-- A combat and racing game. It is held out: run it for final figures, and never profile or tune on it.
--
-- Lobbies of eight play a match of 8 to 30 s, and then draw another venue by Zipf, with favourites that drift. Each
-- lobby belongs to one lane. The checks share no code with the scripts, so a mistake in a module shows too.

local common = require("../common")
local speedway = require("../speedway")

type Context = common.Context
type Request = common.Request
-- The type checker knows no arithmetic on `vector`.
type Vector = any
-- `sent` is the last tick written. Every read must show `settled`, and soon `saved`, which was acknowledged at `saved_s`.
type Moves = { sent: number, settled: number, saved: number, saved_s: number, version: number }
-- What has been acknowledged in one match: the highest count of each object or pilot's laps, and the best times.
type Match = { venue: number, ends_ms: number, counts: { [any]: number }, bests: { [number]: number }, best: number }

local LOBBY = 8
local PILOTS_PER_REQUEST_S = 0.2
local VENUE_SKEW = 0.7
local DRIFT_MS = 4000

local WEAPONS: { [string]: { label: string, damage: number, range: number } } = {
    chaingun = { label = "Chain Gun", damage = 18, range = 120 },
    railgun = { label = "Rail Gun", damage = 55, range = 400 },
    flamer = { label = "Flamer", damage = 70, range = 40 },
}
local DROP_SECONDS: { [string]: number } = { shield = 8, ["oil slick"] = 12, overdrive = 5 }
local MENUS = {
    "nitro: 15 cr, rocket: 40 cr",
    "nitro: 15 cr, rocket: 40 cr, plating: 120 cr",
    "nitro: 15 cr, rocket: 40 cr, plating: 120 cr, gold-rims: 900 cr",
}
local CHATTER: { { said: string, heard: string? } } = {
    { said = "%d behind you", heard = "%d behind you" },
    { said = "  need repairs, hull at %d ", heard = "need repairs, hull at %d" },
    { said = "that NOOB rammed me %d times, what trash", heard = "that **** rammed me %d times, what *****" },
    { said = "¡vamos! %d more and we win 🏁", heard = "¡vamos! %d more and we win 🏁" },
    { said = "/rally %d", heard = "Rally at gate %d" },
    { said = "/raly %d" },
}

local pilots: common.Avatars
local moves: { Moves } = {}
local matches: { [number]: Match } = {}

local function setup(ctx: Context)
    local wanted = math.max(math.ceil(ctx.rate * PILOTS_PER_REQUEST_S), ctx.lanes * LOBBY * 2)
    local online = math.min(speedway.pilots(ctx.n), wanted)
    assert(online >= ctx.lanes * LOBBY, "too few pilots for the drivers: use more --objects")
    pilots = common.avatars(ctx, "pilot-", online)
    for who = 1, pilots.count - pilots.count % LOBBY do
        moves[who] = { sent = 0, settled = 0, saved = 0, saved_s = 0, version = 0 }
    end
end

local function match_of(ctx: Context, who: number): Match
    local lobby = (who - 1) // LOBBY + 1
    local last = matches[lobby]
    if not last or ctx.t_ms >= last.ends_ms then
        local venues = speedway.venues(ctx.n)
        local venue = (ctx.zipf(venues, VENUE_SKEW) + ctx.t_ms // DRIFT_MS) % venues + 1
        -- The first match is already under way.
        local left_ms = (8000 + ctx.random(22_000)) * (if last then 1 else math.random())
        matches[lobby] = { venue = venue, ends_ms = ctx.t_ms + left_ms, counts = {}, bests = {}, best = math.huge }
    end
    return matches[lobby]
end

-- The pilot who sits `seats` further on in the same lobby.
local function rival(who: number, seats: number): number
    return who - (who - 1) % LOBBY + (who - 1 + seats) % LOBBY
end

local function settle(who: number): number
    local known = moves[who]
    if (os.clock() - known.saved_s) * 1000 > common.MAX_AGE_MS then
        known.settled = known.saved
    end
    return known.settled
end

-- The car that a handler says it saw, unless that tick was too old or never sent. Until a move has settled, a read may
-- show one of an earlier run.
local function seen_car(who: number, oldest: number, tick: number): { position: Vector, velocity: Vector }?
    if oldest > 0 and (tick < oldest or tick > moves[who].sent) then
        return nil
    end
    return speedway.car(pilots.badge(who), tick)
end

local function name_of(who: number): string
    local profile = speedway.profile(pilots.badge(who))
    return (if profile.clan then "[" .. string.upper(profile.clan) .. "] " else "") .. profile.callsign
end

local function time_of(ms: number): string
    return string.format("%d:%06.3f", ms // 60_000, ms % 60_000 / 1000)
end

local function is_near(a: Vector, b: Vector): boolean
    return vector.magnitude(a - b) < 0.001
end

-- A random pilot's event for an object of this kind at its venue, or for itself.
local function act(ctx: Context, kind: string?, event: string): Request
    local who = ctx.random(#moves)
    local match, avatar = match_of(ctx, who), pilots.id(who)
    local number = if kind then ctx.random(speedway.counts[kind]) else 0
    local to = if kind then speedway.id(match.venue, kind, number) else avatar
    return {
        to = to,
        event = event,
        avatar = avatar,
        who = who,
        badge = pilots.badge(who),
        number = number,
        match = match,
        oldest = settle(who),
        seen = match.counts[to] or 0,
    }
end

local function acting(kind: string, event: string): (ctx: Context) -> Request
    return function(ctx: Context): Request
        return act(ctx, kind, event)
    end
end

-- Whether a count is above all that this match had been told before it sent the request.
local function rose(request: Request, count: number, key: any): boolean
    local match: Match, seen: number = request.match, request.seen
    match.counts[key or request.to] = math.max(match.counts[key or request.to] or 0, count)
    return count > seen
end

local function drive(ctx: Context): Request
    local who = ctx.random(#moves)
    local known = moves[who]
    known.sent += 1
    local write = { set = { car = speedway.car(pilots.badge(who), known.sent) } }
    return { to = pilots.id(who), write = write, who = who, tick = known.sent, seen = known.version }
end

local function check_drive(request: Request, reply: common.Reply): boolean
    local known, tick: number, seen: number = moves[request.who], request.tick, request.seen
    -- One move settles at a time, or those of a busy pilot never would.
    local settled = settle(request.who)
    if settled == known.saved and tick > settled then
        known.saved, known.saved_s = tick, os.clock()
    end
    known.version = math.max(known.version, reply.version)
    return reply.version > seen
end

local function check_cross(request: Request, reply: common.Reply): boolean
    local result = reply.result
    local car = seen_car(request.who, request.oldest, result.tick)
    if not car then
        return false
    elseif vector.magnitude(car.position - speedway.place(request.number)) > 260 then
        return result.verdict == "too far"
    elseif car.velocity.x < 0 then
        return result.verdict == "wrong way"
    end
    return result.verdict == "crossed" and rose(request, result.count)
end

local function check_spot(request: Request, reply: common.Reply): boolean
    local result, mount = reply.result, speedway.place(request.number)
    local car = seen_car(request.who, request.oldest, result.tick)
    if not car then
        return false
    elseif speedway.team(request.badge) == speedway.team(request.number) then
        return result.stance == "friendly"
    elseif vector.magnitude(car.position - mount) > 220 then
        return result.stance == "idle"
    end
    local aim = vector.normalize(car.position + car.velocity / 2 - mount)
    return result.stance == "tracking" and is_near(result.aim, aim)
end

local function sweep(ctx: Context): Request
    local request, ids, others = act(ctx, "minimap", "sweep"), {}, {}
    for seat = 1, 1 + ctx.random(LOBBY - 2) do
        local who = rival(request.who, seat)
        ids[seat] = pilots.id(who)
        others[ids[seat]] = { who = who, oldest = settle(who) }
    end
    request.args, request.others = { others = ids }, others
    return request
end

local function check_sweep(request: Request, reply: common.Reply): boolean
    local mine, last = seen_car(request.who, request.oldest, reply.result.tick), 0
    for _, blip in reply.result.blips do
        local other, distance: number = request.others[blip.id], blip.distance
        local car = if other then seen_car(other.who, other.oldest, blip.tick) else nil
        if not mine or not car or distance < last then
            return false
        end
        local is_foe = speedway.team(pilots.badge(other.who)) ~= speedway.team(request.badge)
        if blip.is_foe ~= is_foe or math.abs(distance - vector.magnitude(car.position - mine.position)) > 0.001 then
            return false
        end
        request.others[blip.id], last = nil, distance
    end
    return next(request.others) == nil
end

local function check_ram(request: Request, reply: common.Reply): boolean
    local result = reply.result
    local count: number = result.count
    local is_right = if result.drop
        then result.drop.seconds == DROP_SECONDS[result.drop.name] and result.drops == (result.respawns :: number) + 1
        else count > 1 and string.match(result.taken_by, "^pilot%-%d+$") ~= nil
    return rose(request, count) and is_right
end

local function boost(ctx: Context): Request
    local request = act(ctx, nil, "boost")
    request.args = { heading = vector.create(ctx.random(20), 0, ctx.random(21) - 11) }
    return request
end

local function check_boost(request: Request, reply: common.Reply): boolean
    local thrust = (vector.normalize(request.args.heading) :: Vector) * speedway.power(request.badge)
    return rose(request, reply.result.count) and is_near(reply.result.thrust, thrust)
end

local function say(ctx: Context): Request
    local request, chatter, number = act(ctx, "team-radio", "say"), CHATTER[ctx.random(#CHATTER)], ctx.random(99)
    request.args = { text = string.format(chatter.said, number) }
    request.line = if chatter.heard
        then name_of(request.who) .. ": " .. string.format(chatter.heard, number)
        else "Usage: /rally GATE"
    return request
end

local function check_say(request: Request, reply: common.Reply): boolean
    return rose(request, reply.result.count) and reply.result.line == request.line
end

local function hit(ctx: Context): Request
    local request = act(ctx, "referee", "hit")
    local victim = rival(request.who, ctx.random(LOBBY - 1))
    request.args, request.victim, request.victim_oldest = { victim = pilots.id(victim) }, victim, settle(victim)
    return request
end

local function check_hit(request: Request, reply: common.Reply): boolean
    local result = reply.result
    local from = seen_car(request.who, request.oldest, result.tick)
    local at = seen_car(request.victim, request.victim_oldest, result.victim_tick)
    if not from or not at then
        return false
    end
    local gun, distance = speedway.loadout(request.badge).gun, vector.magnitude(at.position - from.position)
    local weapon, armour = WEAPONS[gun.kind], speedway.loadout(pilots.badge(request.victim)).armour
    local falloff = if distance <= weapon.range then 1 else math.max(weapon.range / distance, 0.2)
    local dealt = math.max(1, math.round(weapon.damage * (1 + gun.level / 10) * falloff - armour))
    local hull: number = result.outcome.hull
    if result.outcome.dealt ~= dealt then
        return false
    elseif result.outcome.wrecked then
        return hull == 100 and result.line == name_of(request.who) .. " wrecked " .. name_of(request.victim)
    end
    return hull > 0 and hull <= 100 - dealt and result.line == nil
end

local function lap(ctx: Context): Request
    local request, splits, ms = act(ctx, "finish-line", "lap"), {}, 0
    for sector = 1, 3 do
        splits[sector] = 15_000 + ctx.random(15_000)
        ms += splits[sector]
    end
    request.args, request.ms = { splits = splits }, ms
    request.seen = request.match.counts[request.who] or 0
    request.best = math.min(ms, request.match.bests[request.who] or ms)
    return request
end

local function check_lap(request: Request, reply: common.Reply): boolean
    local result, match: Match, ms: number = reply.result, request.match, request.ms
    local best: number = result.best
    match.bests[request.who] = math.min(best, match.bests[request.who] or best)
    match.best = math.min(best, match.best)
    return rose(request, result.laps, request.who)
        and best > 45_000
        and best <= (request.best :: number)
        and result.time == time_of(ms)
        and result.medal == (if ms > 75_000 then "bronze" elseif ms > 60_000 then "silver" else "gold")
end

local function standings(ctx: Context): Request
    local request = act(ctx, "finish-line", "standings")
    request.best = request.match.best
    return request
end

local function check_standings(request: Request, reply: common.Reply): boolean
    local rows: { { id: string, ms: number, text: string } }, last = reply.result, 45_000
    for place, row in rows do
        if row.ms < last or row.text ~= string.format("%d. %s %s", place, row.id, time_of(row.ms)) then
            return false
        end
        last = row.ms
    end
    return #rows <= 5 and (if rows[1] then rows[1].ms else math.huge) <= (request.best :: number)
end

local function check_browse(request: Request, reply: common.Reply): boolean
    local weapon = WEAPONS[speedway.loadout(request.badge).gun.kind]
    return reply.result.menu == MENUS[speedway.stars(request.badge)]
        and reply.result.greeting == string.format("Nice %s, %s!", weapon.label, name_of(request.who))
end

-- One order in twenty is for the last good, which no shop has.
local function buy(ctx: Context): Request
    local request, quantity, is_sold_out = act(ctx, "pit-shop", "buy"), ctx.random(3), ctx.random(20) == 1
    local good = speedway.CATALOGUE[if is_sold_out then 4 else ctx.random(3)]
    local cost = good.price * quantity
    request.args = { item = good.item, quantity = quantity }
    request.offer = { give = { credit = cost }, want = { [good.item] = quantity } }
    request.receipt = if is_sold_out then `Sorry, no {good.item} today` else `{quantity} x {good.item} for {cost} cr`
    return request
end

local function check_buy(request: Request, reply: common.Reply): boolean
    return rose(request, reply.result.count) and reply.result.receipt == request.receipt
end

local function stream(name: string, share: number, ask: (Context) -> Request, check: common.Check, counted_in: string?)
    return { name = name, share = share, request = ask, check = common.checking(check), counted_in = counted_in }
end

return {
    objects = 1_000_000,
    warm_up_s = 5,
    object = speedway.object,
    setup = setup,
    audit = speedway.audit,
    streams = {
        stream("drive", 0.27, drive, check_drive),
        stream("cross", 0.17, acting("checkpoint", "cross"), check_cross),
        stream("spot", 0.19, acting("sentry-gun", "spot"), check_spot),
        stream("sweep", 0.07, sweep, check_sweep),
        stream("ram", 0.08, acting("supply-crate", "ram"), check_ram, "rams"),
        stream("boost", 0.06, boost, check_boost, "boosts"),
        stream("say", 0.04, say, check_say, "transmissions"),
        stream("hit", 0.04, hit, check_hit, "hits_taken"),
        stream("lap", 0.02, lap, check_lap, "medals_won"),
        stream("standings", 0.02, standings, check_standings),
        stream("browse", 0.025, acting("pit-shop", "browse"), check_browse),
        stream("buy", 0.015, buy, check_buy, "pit_stops"),
    },
}
