--!strict
-- The standard mix. Each avatar belongs to one lane, which therefore knows what every read of it must show.

local common = require("../common")
local crowd = require("../crowd")
local purchases = require("../purchases")

local kind, scripted = crowd.kind, common.scripted

local SENSOR = kind("sensor", 35, scripted("sensor"))
local DOOR = kind("door", 20, scripted("swing-door", { open = false, visits = 0 }))
local BOARD = kind("board", 10, scripted("scoreboard"))
local LAMP = kind("lamp", 25, scripted("lamp", { lit = false, switches = 0 }))
local BELL = kind("bell", 5, scripted("bell"))
local STALL = kind("stall", 5, purchases.stall)

local function keys_of(badge: number): number
    return badge % 3 + 1
end

local function walker(id: string, badge: number): common.Object
    local items = purchases.purse()
    items["brass-key"] = keys_of(badge)
    local state = { badge = badge, name = "Walker " .. badge, position = { 0, 0, 0 }, step = 0, rings = 0 }
    return { id = id, script = "walker", state = state, items = items }
end

local avatars: common.Avatars

-- A record for each avatar, all in one cache line: the last step sent, and the last acknowledged with its version
-- and time.
local SENT, SAVED, VERSION, SAVED_S, RECORD_BYTES = 0, 8, 16, 24, 32
local moves = buffer.create(0)

local function get(avatar: number, field: number): number
    return buffer.readf64(moves, avatar * RECORD_BYTES + field)
end

local function set(avatar: number, field: number, value: number)
    buffer.writef64(moves, avatar * RECORD_BYTES + field, value)
end

-- For each region's busiest door, lamp and stall: the highest version or count acknowledged.
local door_seen: { number }, lamp_seen: { number }, stall_seen: { number } = {}, {}, {}

local function setup(ctx: common.Context)
    avatars = crowd.setup(ctx)
    moves = buffer.create((avatars.count + 1) * RECORD_BYTES)
    for avatar = 1, avatars.count do
        set(avatar, SAVED_S, math.huge)
    end
    local regions = crowd.regions_of(ctx.n)
    door_seen, lamp_seen, stall_seen = table.create(regions, 0), table.create(regions, 0), table.create(regions, 0)
end

-- Whether a request got a higher count than any acknowledged before it was sent.
local function rose(seen: { number }, request: common.Request, count: number): boolean
    local region = request.region
    if region and count > seen[region] then
        seen[region] = count
    end
    return count > request.seen
end

local function visit(of: crowd.Kind, event: string, seen: { number }, ctx: common.Context): common.Request
    local avatar, to, region = crowd.meeting(ctx.t_ms, of)
    local before = if region then seen[region] else 0
    return { to = to, event = event, avatar = avatars.id(avatar), who = avatar, region = region, seen = before }
end

local function read(event: string): (ctx: common.Context) -> common.Request
    return function(ctx: common.Context): common.Request
        local avatar, to = crowd.meeting(ctx.t_ms, SENSOR)
        return {
            to = to,
            event = event,
            avatar = avatars.id(avatar),
            who = avatar,
            step = get(avatar, SAVED),
            since_ms = (os.clock() - get(avatar, SAVED_S)) * 1000,
        }
    end
end

-- Whether a view is of the right avatar, and holds any move acknowledged more than `age_ms` before the request.
local function shows_moves(request: common.Request, view: { number }, age_ms: number): boolean
    local avatar, step = request.who, view[2]
    return view[1] == avatars.badge(avatar)
        and (request.since_ms <= age_ms or (step >= request.step and step <= get(avatar, SENT)))
end

local streams: { { [string]: any } } = {
    {
        name = "read",
        share = 0.45,
        request = read("scan"),
        check = common.checking(function(request: common.Request, reply: common.Reply): boolean
            local age_ms = reply.result[3]
            return age_ms <= common.MAX_AGE_MS and shows_moves(request, reply.result, age_ms)
        end),
    },
    {
        name = "door",
        share = 0.15,
        counted_in = "visits",
        request = function(ctx: common.Context): common.Request
            return visit(DOOR, "touch", door_seen, ctx)
        end,
        check = common.checking(function(request: common.Request, reply: common.Reply): boolean
            return rose(door_seen, request, reply.version) and reply.result == keys_of(avatars.badge(request.who))
        end),
    },
    {
        name = "ten-reads",
        share = 0.05,
        request = function(ctx: common.Context): common.Request
            local avatar, to = crowd.meeting(ctx.t_ms, BOARD)
            local first = crowd.first_of_match(avatar)
            local ids = table.create(10, "")
            for place = 1, 10 do
                ids[place] = avatars.id(first + place - 1)
            end
            return { to = to, event = "rank", avatar = avatars.id(avatar), args = ids, first = first }
        end,
        check = common.checking(function(request: common.Request, reply: common.Reply): boolean
            local weighted = 0
            for place = 1, 10 do
                weighted += place * avatars.badge(request.first + place - 1)
            end
            return reply.result[1] == weighted and reply.result[2] <= common.MAX_AGE_MS
        end),
    },
    {
        name = "move",
        share = 0.20,
        request = function(ctx: common.Context): common.Request
            local avatar = ctx.random(avatars.count)
            local step, seen = get(avatar, SENT) + 1, get(avatar, VERSION)
            set(avatar, SENT, step)
            local position = { math.random() * 256, math.random() * 256, math.random() * 32 }
            local write = { set = { position = position, step = step } }
            return { to = avatars.id(avatar), write = write, who = avatar, step = step, seen = seen }
        end,
        check = common.checking(function(request: common.Request, reply: common.Reply): boolean
            local avatar = request.who
            if request.step > get(avatar, SAVED) then
                set(avatar, SAVED, request.step)
                set(avatar, VERSION, reply.version)
                set(avatar, SAVED_S, os.clock())
            end
            return reply.version > request.seen
        end),
    },
    {
        name = "own-state",
        share = 0.10,
        counted_in = "switches",
        request = function(ctx: common.Context): common.Request
            return visit(LAMP, "switch", lamp_seen, ctx)
        end,
        check = common.checking(function(request: common.Request, reply: common.Reply): boolean
            return rose(lamp_seen, request, reply.result)
        end),
    },
    {
        name = "write-or-call",
        share = 0.03,
        counted_in = "rings",
        request = function(ctx: common.Context): common.Request
            local avatar, to = crowd.meeting(ctx.t_ms, BELL)
            local event = if ctx.random(2) == 1 then "reward" else "greet"
            return { to = to, event = event, avatar = avatars.id(avatar), who = avatar, seen = get(avatar, VERSION) }
        end,
        check = common.checking(function(request: common.Request, reply: common.Reply): boolean
            if request.event == "reward" then
                return reply.result > request.seen
            end
            return reply.result == avatars.badge(request.who)
        end),
    },
    {
        name = "fresh-read",
        share = 0.01,
        request = read("verify"),
        check = common.checking(function(request: common.Request, reply: common.Reply): boolean
            return shows_moves(request, reply.result, 0)
        end),
    },
    {
        name = "trade",
        share = 0.01,
        counted_in = "sold",
        request = function(ctx: common.Context): common.Request
            local request = visit(STALL, "buy", stall_seen, ctx)
            request.offer = purchases.OFFER
            return request
        end,
        check = common.checking(function(request: common.Request, reply: common.Reply): boolean
            return rose(stall_seen, request, reply.result)
        end),
    },
}

local function audit(found: { [string]: any }): boolean
    local state = found.state
    if state.switches then
        return state.lit == (state.switches % 2 == 1)
    end
    return not (state.sold or state.badge) or purchases.audit(found)
end

return {
    objects = 1_000_000,
    warm_up_s = 5,
    variants = { "near", "roaming" },
    object = crowd.objects(walker),
    setup = setup,
    streams = streams,
    audit = audit,
}
