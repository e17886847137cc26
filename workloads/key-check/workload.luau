--!strict
-- A gate asks whether a remote avatar holds a key, as every second one does. Each avatar keeps to one gate, so its
-- replica is warm.

local common = require("../common")

local numbers: { number }, avatars: { string }, gate_of: { string } = {}, {}, {}

local function gates_of(n: number): number
    return math.max(1, n // 11)
end

return {
    objects = 110_000,
    warm_up_s = 5,
    object = function(i: number, n: number): common.Object
        local avatar = i - gates_of(n)
        if avatar <= 0 then
            return { id = "key" .. i .. ":gate", script = "key-gate" }
        end
        return { id = "key-" .. avatar, items = if avatar % 2 == 0 then { ["brass-key"] = 1 } else nil }
    end,
    setup = function(ctx: common.Context)
        local gates, gate_homes = common.place(ctx, "key", common.up_to(gates_of(ctx.n)), ":gate")
        local homes
        numbers = common.lane_share(ctx, ctx.n - #gates)
        avatars, homes = common.place(ctx, "key-", numbers)
        for at, home in homes do
            gate_of[at] = gates[common.away_from(home, gate_homes)]
        end
    end,
    streams = {
        {
            name = "key-check",
            share = 1,
            request = function(ctx: common.Context): common.Request
                local at = ctx.random(#avatars)
                return { to = gate_of[at], event = "touch", avatar = avatars[at], holds = numbers[at] % 2 == 0 }
            end,
            check = common.checking(function(request, reply)
                return reply.result == request.holds
            end),
        },
    },
}
