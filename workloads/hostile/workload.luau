--!strict
-- Good doors share every region with another creator's endless loops, memory hogs, and timer and message storms.
-- Only the doors count towards the totals.

local common = require("../common")

-- A region's ten doors and ten menaces come with ten avatars.
local EACH = 10

local door_homes: { number } = {}
local avatars: common.Avatars

local function in_region(kind: string, number: number): string
    return "slum" .. ((number - 1) // EACH + 1) .. ":" .. kind .. "-" .. number
end

local function door_id(number: number): string
    return in_region("door", number)
end

local function attack(event: string, hz: number, can_end_well: boolean): { [string]: any }
    return {
        name = event,
        hz = hz,
        background = true,
        request = function(ctx: common.Context): common.Request
            return { to = in_region("menace", ctx.random(ctx.n // 3)), event = event }
        end,
        check = function(_: common.Request, reply: common.Reply): boolean
            local failure = reply.error
            if not failure then
                return can_end_well
            end
            return failure.code == "limit" or common.is_passing(failure.code)
        end,
    }
end

local streams: { { [string]: any } } = {
    {
        name = "door",
        share = 1,
        counted_in = "visits",
        request = function(ctx: common.Context): common.Request
            local door = ctx.random(#door_homes)
            local avatar = common.away_from(door_homes[door], avatars.homes)
            local keys = avatars.badge(avatar) % 3 + 1
            return { to = door_id(door), event = "touch", avatar = avatars.id(avatar), keys = keys }
        end,
        check = common.checking(function(request: common.Request, reply: common.Reply): boolean
            return reply.result == request.keys
        end),
    },
    attack("spin", 1000, false),
    attack("hoard", 200, false),
    attack("tick", 100, true),
    attack("flood", 20, true),
}

return {
    objects = 30_000,
    warm_up_s = 3,
    object = function(i: number, n: number): common.Object
        local number = (i - 1) // 3 + 1
        if i % 3 == 1 then
            return { id = "local-" .. number, items = { ["brass-key"] = number % 3 + 1 } }
        elseif i % 3 == 2 then
            return { id = door_id(number), script = "swing-door", state = { open = false, visits = 0 } }
        end
        local state = { ticks = 0, accomplice = in_region("menace", (number + EACH - 1) % (n // 3) + 1) }
        return { id = in_region("menace", number), script = "menace", creator = "vandal", state = state }
    end,
    setup = function(ctx: common.Context)
        door_homes = common.homes(ctx, ctx.n // 3, door_id)
        avatars = common.avatars(ctx, "local-", ctx.n // 3)
    end,
    streams = streams,
}
