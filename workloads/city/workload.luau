--!strict
-- A world as creators build it. journal/city.md gives the reason for each number, and plan/ holds the world itself.
--
-- Each avatar belongs to one lane, which therefore knows what every read of it must show.

local audit = require("./plan/audit")
local authors = require("./plan/authors")
local common = require("../common")
local crowds = require("./plan/crowds")
local districts = require("./plan/districts")
local families = require("./plan/families")
local residents = require("./plan/residents")

type Request = common.Request
-- One thing that avatars do. `prepare` adds to the request, and returns the level that the script will work from
-- unless that is the request's `choice`. `check` judges what only this errand's result holds.
type Errand = {
    kind: districts.Kind,
    event: string,
    prepare: ((request: Request) -> number?)?,
    check: ((request: Request, result: any) -> boolean)?,
}

local kinds = districts.kinds

local PARTY = 5
local MOVE_SHARE = 0.2
-- As in a city of full size: one performer for five districts, and 1.5 avatars for each.
local PERFORMERS_SHARE = 1 / families.SPOTLIGHTS_EACH / 1.5
-- Handlers that wait more than once run in the most famous of districts, which are one in this many.
local DISTRICTS_PER_FAMOUS = 40

local avatars: common.Avatars
-- This lane's first avatars are performers, whom spotlights watch.
local performers = 0
-- For each of this lane's avatars: the last step sent, and the last acknowledged with its version and time.
local sent: { number }, saved: { number }, versions: { number }, saved_s: { number } = {}, {}, {}, {}
local district_homes: { number } = {}
-- By serial, the highest count that each object has acknowledged.
local counts = buffer.create(0)

local function setup(ctx: common.Context)
    districts.lay_out(ctx.n, ctx.variant)
    local most_lanes = math.min(districts.performers, (districts.avatars - districts.performers) // PARTY)
    assert(ctx.lanes <= most_lanes, "too few avatars for the drivers: use more --objects")
    avatars = common.avatars(ctx, residents.PREFIX, districts.avatars)
    performers = (districts.performers - ctx.lane) // ctx.lanes + 1
    district_homes = common.homes(ctx, districts.count, function(district: number): string
        return districts.id(district, kinds.bank, 1)
    end)
    crowds.setup(districts.count, avatars.count)
    for avatar = 1, avatars.count do
        sent[avatar] = 0
        saved[avatar] = 0
        versions[avatar] = 0
        saved_s[avatar] = math.huge
    end
    counts = buffer.create((districts.count * districts.OBJECTS + 1) * 4)
end

-- Draws a district that this node does not own, since in a large fleet hardly any two objects share a node. Only a
-- small city can lack one.
local function away_from(home: number, draw: (is_redrawn: boolean) -> number): number
    local district = draw(false)
    for _ = 1, 20 do
        if district_homes[district] ~= home then
            break
        end
        district = draw(true)
    end
    return district
end

local function nearby(ctx: common.Context, avatar: number): number
    return away_from(avatars.homes[avatar], function(is_redrawn: boolean): number
        return crowds.district_of(avatar, ctx.t_ms, is_redrawn)
    end)
end

local function famous(ctx: common.Context, avatar: number): number
    local ranks = math.max(10, districts.count // DISTRICTS_PER_FAMOUS)
    return away_from(avatars.homes[avatar], function(): number
        return crowds.famous(if ctx.variant == "frozen" then ctx.random(ranks) else ctx.zipf(ranks, 0.99), ctx.t_ms)
    end)
end

local function any_district(): number
    return math.random(districts.count)
end

local function visit(errand: Errand, avatar: number, district: number): Request
    -- A district's first objects of a kind are its busiest.
    local at = math.random(math.random(errand.kind.family.count))
    local serial = districts.serial(district, errand.kind, at)
    local request: Request = {
        to = districts.id(district, errand.kind, at),
        event = errand.event,
        avatar = avatars.id(avatar),
        args = { choice = math.random(residents.LEVELS) },
        who = avatar,
        badge = avatars.badge(avatar),
        district = district,
        serial = serial,
        seed = districts.seed(district, errand.kind),
        count = buffer.readu32(counts, serial * 4),
    }
    request.level = errand.prepare and errand.prepare(request) or request.args.choice
    return request
end

-- Whether an object that counts its uses gave a higher count than any acknowledged before the request was sent.
local function has_counted(request: Request, count: number): boolean
    buffer.writeu32(counts, request.serial * 4, math.max(count, buffer.readu32(counts, request.serial * 4)))
    return count > request.count
end

local function is_right(errand: Errand, request: Request, result: any): boolean
    return result.text == authors.say(request.seed, request.level)
        and result.worth == authors.worth(request.seed, request.level)
        and (errand.kind.family.state == nil or has_counted(request, result.count))
        and (errand.check == nil or errand.check(request, result))
end

-- A stream of these errands, each as likely as its objects are many.
local function stream(name: string, share: number, errands: { Errand }, rest: { [string]: any }?): { [string]: any }
    local options: { [string]: any } = rest or {}
    local draws, by_event = {}, {}
    for _, errand in errands do
        local count = errand.kind.family.count
        table.move(table.create(count, errand), 1, count, #draws + 1, draws)
        by_event[errand.event] = errand
    end
    local where = options.where or nearby
    return {
        name = name,
        share = share,
        counted_in = options.counted_in,
        request = function(ctx: common.Context): Request
            local avatar = math.random(avatars.count)
            return visit(draws[math.random(#draws)], avatar, where(ctx, avatar))
        end,
        check = common.checking(function(request: Request, reply: common.Reply): boolean
            return is_right(by_event[request.event], request, reply.result)
        end),
    }
end

local function avatars_level(request: Request): number
    return residents.level(request.badge)
end

-- An errand whose handler reads the avatar. The view must be of that avatar, be within the bound, and hold every move
-- that was acknowledged longer before the request than the view is old. A fresh read, whose bound is 0, holds them all.
local function reading(kind: string, event: string, bound_ms: number, detail: (request: Request) -> any): Errand
    return {
        kind = kinds[kind],
        event = event,
        prepare = function(request: Request): number
            request.step = saved[request.who]
            request.since_ms = (os.clock() - saved_s[request.who]) * 1000
            request.quest = math.random(residents.QUESTS_OF_ALL)
            request.args = if kind == "noticeboard" then { quest = residents.quest_name(request.quest) } else nil
            return avatars_level(request)
        end,
        check = function(request: Request, result: any): boolean
            local badge, step, age_ms = result.seen[1], result.seen[2], result.seen[3]
            local is_excused = request.since_ms <= math.min(age_ms, bound_ms)
            return badge == request.badge
                and (bound_ms == 0 or age_ms <= bound_ms)
                and (is_excused or (step >= request.step and step <= sent[request.who]))
                and result.detail == detail(request)
        end,
    }
end

local READS = {
    reading("greeter", "greet", common.MAX_AGE_MS, function(request)
        return "Hello, " .. residents.name(request.badge)
    end),
    reading("mirror", "reflect", common.MAX_AGE_MS, function(request)
        local glow = 0
        for slot = 1, residents.slots(request.badge) do
            glow += residents.tint(request.badge, slot) % 256
        end
        return glow
    end),
    reading("noticeboard", "consult", common.MAX_AGE_MS, function(request)
        return residents.stage(request.badge, request.quest)
    end),
    reading("trainer", "assess", common.MAX_AGE_MS, function(request)
        return residents.skill(request.badge, families.skill(request.seed))
    end),
}

local FRESH_READ = reading("checkpoint", "pass", 0, function(request)
    return residents.name(request.badge)
end)

-- An errand whose handler counts an item, and works from that count.
local function counting(kind: string, event: string, held: (request: Request) -> number): Errand
    return {
        kind = kinds[kind],
        event = event,
        prepare = held,
        check = function(request: Request, result: any): boolean
            return result.detail == request.level
        end,
    }
end

local DOOR = counting("door", "touch", function(request)
    return residents.keys(request.badge, families.key(request.seed))
end)

local COLLECTOR = counting("collector", "value", function(request)
    local kind = residents.kind_at(request.badge, math.random(0, 599))
    request.args = { kind = residents.kind_name(kind) }
    return residents.held(request.badge, kind)
end)

local function plain(kind: string, event: string, check: ((request: Request, result: any) -> boolean)?): Errand
    return { kind = kinds[kind], event = event, check = check }
end

local PLAQUE = plain("plaque", "inspect", function(request, result)
    return result.detail == request.serial
end)

local STORES = {
    plain("guestbook", "sign", function(_, result)
        return result.detail >= 1 and result.detail <= result.count
    end),
    plain("scoreboard", "submit", function(_, result)
        return result.detail >= result.worth
    end),
}

local SHRINE = plain("shrine", "pray", function(request, result)
    return result.detail == request.badge
end)

local STALL: Errand = {
    kind = kinds.stall,
    event = "buy",
    prepare = function(request: Request): number?
        local ware = families.ware(request.seed)
        request.offer = { give = { coins = residents.price(ware) }, want = { [residents.WARES[ware]] = 1 } }
        return nil
    end,
}

local function is_list(found: { number }, wanted: { number }): boolean
    return table.concat(found, " ") == table.concat(wanted, " ")
end

-- One to three objects from anywhere in the city, which hardly anyone has read.
local GUIDE: Errand = {
    kind = kinds.guide,
    event = "directions",
    prepare = function(request: Request): number
        local sights, serials = {}, {}
        for place = 1, math.random(math.random(3)) do
            local district = away_from(district_homes[request.district], any_district)
            serials[place] = (district - 1) * districts.OBJECTS + math.random(districts.OBJECTS)
            sights[place] = districts.id(districts.find(serials[place]))
        end
        request.args = { sights = sights }
        request.serials = serials
        return #serials
    end,
    check = function(request: Request, result: any): boolean
        return is_list(result.serials, request.serials) and result.oldest_ms <= common.MAX_AGE_MS
    end,
}

-- An errand whose handler reaches the avatar and then one more object, which answers as `second` expects.
local function chained(kind: string, event: string, second: (request: Request, got: number) -> boolean): Errand
    return {
        kind = kinds[kind],
        event = event,
        prepare = avatars_level,
        check = function(request: Request, result: any): boolean
            return result.detail[1] == request.badge and second(request, result.detail[2])
        end,
    }
end

local function bank_of(customer: number): number
    return districts.serial(districts.banker(customer), kinds.bank, 1)
end

local PATRON = chained("patron", "turn_in", function(request, bank)
    return bank == bank_of(-request.district)
end)

-- The fresh read shows the award that the handler has just made.
local EXAMINER = chained("examiner", "examine", function(_, later_awards)
    return later_awards >= 0
end)

local GUILD = chained("guild", "renew", function(request, bank)
    return bank == bank_of(request.badge)
end)

local function moves(name: string, share: number, counted_in: any, draw: () -> number): { [string]: any }
    return {
        name = name,
        share = share,
        counted_in = counted_in,
        request = function(): Request
            local avatar = draw()
            sent[avatar] += 1
            local position = { math.random() * 256, math.random() * 256, math.random() * 32 }
            local write = { set = { position = position, step = sent[avatar] }, add = { moves = 1 } }
            return { to = avatars.id(avatar), write = write, who = avatar, version = versions[avatar] }
        end,
        check = common.checking(function(request: Request, reply: common.Reply): boolean
            local avatar, step = request.who, request.write.set.step
            if step > saved[avatar] then
                saved[avatar] = step
                versions[avatar] = reply.version
                saved_s[avatar] = os.clock()
            end
            return reply.version > request.version
        end),
    }
end

local party = {
    name = "party",
    share = 0.04,
    request = function(ctx: common.Context): Request
        local avatar = math.random(avatars.count)
        local request = visit({ kind = kinds.roster, event = "muster" }, avatar, nearby(ctx, avatar))
        local ids, badges = {}, {}
        for place = 1, PARTY do
            local member = ((avatar - 1) // PARTY * PARTY + place - 1) % avatars.count + 1
            ids[place] = avatars.id(member)
            badges[place] = avatars.badge(member)
        end
        request.args = { party = ids }
        request.badges = badges
        return request
    end,
    check = common.checking(function(request: Request, reply: common.Reply): boolean
        local result, strength = reply.result, 0
        for _, badge in request.badges do
            strength += authors.worth(request.seed, residents.level(badge))
        end
        return is_list(result.badges, request.badges)
            and result.strength == strength
            and result.text == authors.say(request.seed, PARTY)
            and result.oldest_ms <= common.MAX_AGE_MS
    end),
}

local stamps = {
    name = "write",
    share = 0.01,
    counted_in = "stamps",
    request = function(ctx: common.Context): Request
        local avatar = math.random(avatars.count)
        local request = visit({ kind = kinds.waystone, event = "stamp" }, avatar, nearby(ctx, avatar))
        request.version = versions[avatar]
        return request
    end,
    check = common.checking(function(request: Request, reply: common.Reply): boolean
        return reply.result > request.version
    end),
}

local WATCHED_MOVES = { moves = 1, moves_seen = families.SPOTLIGHTS_EACH }

local streams: { { [string]: any } } = {
    stream("read", 0.28, READS),
    party,
    stream("fresh-read", 0.01, { FRESH_READ }),
    stream("cold-read", 0.05, { GUIDE }),
    stream("door", 0.1, { DOOR }, { counted_in = "visits" }),
    stream("inventory", 0.04, { COLLECTOR }),
    stream("inspect", 0.03, { PLAQUE }),
    stream(
        "own-state",
        0.08,
        { plain("lamp", "switch"), plain("jukebox", "request"), plain("ballot", "vote") },
        { counted_in = "uses" }
    ),
    stream("store", 0.02, STORES, { counted_in = "entries" }),
    stream("trip", 0.005, { plain("trap", "trip"), plain("oven", "trip") }, { counted_in = "trips" }),
    stream("watched", 0.03, { plain("lever", "pull") }, { counted_in = { pulls = 1, pulls_seen = 1 } }),
    stream("heard", 0.025, { plain("crier", "announce") }, { counted_in = { issues = 1, issues_seen = 1 } }),
    stream("call", 0.02, { SHRINE }, { counted_in = "blessings" }),
    stamps,
    stream("purchase", 0.01, { STALL }, { counted_in = "sold" }),
    stream("two-calls", 0.015, { PATRON }, { where = famous, counted_in = { awards = 1, credits = 1, quests = 1 } }),
    stream("call-and-read", 0.015, { EXAMINER }, { where = famous, counted_in = "awards" }),
    stream("two-deep", 0.02, { GUILD }, { where = famous, counted_in = "credits" }),
    moves("move", MOVE_SHARE * (1 - PERFORMERS_SHARE), "moves", function()
        return math.random(performers + 1, avatars.count)
    end),
    moves("watched-move", MOVE_SHARE * PERFORMERS_SHARE, WATCHED_MOVES, function()
        return math.random(performers)
    end),
}

return {
    objects = 800_000,
    clients = 200,
    scripts_per_creator = 4,
    warm_up_s = 15,
    variants = { "frozen" },
    scripts = function(n: number, variant: string?): { [string]: string }
        districts.lay_out(n, variant)
        return districts.scripts()
    end,
    setup = setup,
    object = districts.object,
    streams = streams,
    audit = audit,
}
