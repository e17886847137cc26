--!strict
-- One performer moves at 30 Hz, and lights all over the world watch her and emit their aim.
--
-- The first lane moves her, and follows a sample of the lights as a game server would. Each move is named by its
-- `beat`, the moment at which it was due, so that an emit shows how long the whole journey took.

local common = require("../common")

local PERFORMER = "stage:performer"
local LIGHTS_PER_REGION = 5
local FOLLOWED = 200
local MAX_AGE_MS = 200

local function light_id(number: number): string
    return "hall" .. ((number - 1) // LIGHTS_PER_REGION + 1) .. ":light-" .. number
end

local sent, saved, saved_s, version = 0, 0, math.huge, 0
local aimed: { [string]: number } = {}

local streams: { { [string]: any } } = {
    {
        name = "perform",
        hz = 30,
        request = function(ctx: common.Context): common.Request
            sent = ctx.t_ms
            local position = { math.sin(sent / 1000) * 10, 0, math.cos(sent / 1000) * 10 }
            return { to = PERFORMER, write = { set = { beat = sent, position = position } }, seen = version }
        end,
        check = common.checking(function(request: common.Request, reply: common.Reply): boolean
            if reply.version > version then
                saved, saved_s, version = request.write.set.beat, os.clock(), reply.version
            end
            return reply.version > request.seen
        end),
    },
    {
        name = "look",
        share = 1,
        request = function(ctx: common.Context): common.Request
            local to = light_id(ctx.random(ctx.n - 1))
            return { to = to, event = "look", beat = saved, since_ms = (os.clock() - saved_s) * 1000 }
        end,
        check = common.checking(function(request: common.Request, reply: common.Reply): boolean
            local beat, age_ms = reply.result[1], reply.result[2]
            return age_ms <= MAX_AGE_MS and (request.since_ms <= age_ms or (beat >= request.beat and beat <= sent))
        end),
    },
    {
        name = "aim",
        follow = function(ctx: common.Context): { string }
            local ids, count = {}, math.min(FOLLOWED, ctx.n - 1)
            for at = 1, count do
                ids[at] = light_id(at * (ctx.n - 1) // count)
            end
            return ids
        end,
        due_ms = function(emit: { [string]: any }): number
            return emit.data[1]
        end,
        -- Until this run's first move reaches a light, it may show where an earlier run left her.
        check = function(id: string, emit: { [string]: any }): boolean
            local beat, age_ms, before = emit.data[1], emit.data[2], aimed[id]
            if beat <= sent then
                aimed[id] = beat
            end
            return emit.name == "aim" and age_ms <= MAX_AGE_MS and (not before or (beat >= before and beat <= sent))
        end,
    },
}

return {
    objects = 50_001,
    object = function(i: number, _: number): common.Object
        if i == 1 then
            return { id = PERFORMER, state = { beat = 0, position = { 0, 0, 0 } } }
        end
        return { id = light_id(i - 1), script = "spotlight", state = { performer = PERFORMER }, items = { bulb = 1 } }
    end,
    streams = streams,
}
