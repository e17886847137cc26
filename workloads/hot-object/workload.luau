--!strict
-- Visitors from other nodes all come to one object. Each variant sends one of its handlers.

local common = require("../common")

local HOT, BOARD = "hot:object", "prices:board"
local PRICE = 7

local handler = "stall"
local visitors: { string } = {}

local stream = {
    name = "visit",
    share = 1,
    request = function(ctx: common.Context): common.Request
        local ticket = `ticket-{ctx.random(1e9)}`
        return { to = HOT, event = handler, avatar = visitors[ctx.random(#visitors)], args = ticket }
    end,
    check = common.checking(function(_: common.Request, reply: common.Reply): boolean
        return reply.result == PRICE
    end),
}

return {
    objects = 5002,
    variants = {
        "stall",
        "door",
        "light",
        "count_write",
        "count_call",
        "price_call_count",
        "check_write_record",
        "check_call_record",
    },
    setup = function(ctx: common.Context)
        handler = ctx.variant or handler
        for number = 3, ctx.n do
            if ctx.home(`visitor-{number}`) ~= ctx.home(HOT) then
                table.insert(visitors, `visitor-{number}`)
            end
        end
        -- With one node, no visitor comes from another.
        if #visitors == 0 then
            table.insert(visitors, "visitor-3")
        end
    end,
    object = function(i: number): common.Object
        if i == 1 then
            return { id = HOT, script = "hot", state = { served = 0, board = BOARD }, items = { apple = 1e9 } }
        elseif i == 2 then
            return { id = BOARD, state = { price = PRICE } }
        end
        return { id = `visitor-{i}`, script = "visitor", state = { visits = 0 }, items = { key = 1 } }
    end,
    streams = { stream },
}
