--!strict
-- A gate asks whether a remote avatar holds a key, as every second one does. Each avatar keeps to one gate, so its
-- replica is warm.

local common = require("../common")

local avatars: common.Avatars
local gate_of: { number } = {}

local function gate_id(number: number): string
    return "key" .. number .. ":gate"
end

local function gates_of(n: number): number
    return math.max(1, n // 11)
end

return {
    objects = 110_000,
    warm_up_s = 5,
    object = function(i: number, n: number): common.Object
        local avatar = i - gates_of(n)
        if avatar <= 0 then
            return { id = gate_id(i), script = "key-gate" }
        end
        return { id = "key-" .. avatar, items = if avatar % 2 == 0 then { ["brass-key"] = 1 } else nil }
    end,
    setup = function(ctx: common.Context)
        local gate_homes = common.homes(ctx, gates_of(ctx.n), gate_id)
        avatars = common.avatars(ctx, "key-", ctx.n - #gate_homes)
        for at, home in avatars.homes do
            gate_of[at] = common.away_from(home, gate_homes)
        end
    end,
    streams = {
        {
            name = "key-check",
            share = 1,
            request = function(ctx: common.Context): common.Request
                local at = ctx.random(avatars.count)
                local holds = avatars.badge(at) % 2 == 0
                return { to = gate_id(gate_of[at]), event = "touch", avatar = avatars.id(at), holds = holds }
            end,
            check = common.checking(function(request: common.Request, reply: common.Reply): boolean
                return reply.result == request.holds
            end),
        },
    },
}
