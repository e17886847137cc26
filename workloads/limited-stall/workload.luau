--!strict
-- The hot stall with a count of its stock, which every purchase checks before its trade and lowers after it. The stall
-- has more apples than that, so only the script keeps it from selling too many.

local common = require("../common")
local purchases = require("../purchases")

local STALL = "limited:stall"
local BUYER_PREFIX = "limited-buyer-"
local PLENTY = 500_000_000

local home: number
local buyers: common.Avatars
local sells_out = false
local stock = PLENTY
-- The least that any acknowledged sale has left.
local left = PLENTY

return {
    objects = 10_001,
    variants = { "sell-out" },
    object = function(i: number): common.Object
        if i > 1 then
            return { id = BUYER_PREFIX .. (i - 1), items = purchases.purse() }
        end
        local state = { price = purchases.PRICE, left = stock, served = 0 }
        return { id = STALL, script = "limited-stall", state = state, items = purchases.stall(STALL).items }
    end,
    setup = function(ctx: common.Context)
        home, buyers = ctx.home(STALL), common.avatars(ctx, BUYER_PREFIX, ctx.n - 1)
        sells_out = ctx.variant == "sell-out"
        stock = if sells_out then 5 * (ctx.n - 1) else PLENTY
        left = stock
    end,
    audit = function(object: { [string]: any }): boolean
        if object.id ~= STALL then
            return purchases.audit(object)
        end
        local sales = { state = { sold = stock - object.state.left }, items = object.items }
        return purchases.audit(sales) and (object.state.left == 0) == sells_out
    end,
    streams = {
        {
            name = "purchase",
            share = 1,
            counted_in = "served",
            request = function(): common.Request
                local avatar = buyers.id(common.away_from(home, buyers.homes))
                return { to = STALL, event = "buy", avatar = avatar, offer = purchases.OFFER, left = left }
            end,
            check = common.checking(function(request: common.Request, reply: common.Reply): boolean
                if reply.result == "sold out" then
                    left = 0
                    return sells_out
                end
                left = math.min(left, reply.result)
                return reply.result >= 0 and reply.result < request.left
            end),
        },
    },
}
