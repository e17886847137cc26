--!strict
-- One shop that checks its stock, asks another node for the price, trades and records. It has more apples than its
-- stock, so only the script keeps it from selling too many.

local common = require("../common")
local purchases = require("../purchases")

local SHOP = "edition:shop"
local BUYER_PREFIX = "edition-buyer-"
local EDITION = 200
local PLENTY = 500_000_000

local home: number
local appraiser: string
local buyers: common.Avatars
local variant: string?
local stock = PLENTY
-- Each sale leaves a number that no other does.
local was_left: { [number]: boolean } = {}

return {
    objects = 10_002,
    variants = { "sell-out", "toll" },
    object = function(i: number): common.Object
        if i > 2 then
            return { id = BUYER_PREFIX .. (i - 2), items = purchases.purse() }
        elseif i == 2 then
            return { id = appraiser, script = "edition", state = { price = purchases.PRICE }, items = purchases.purse() }
        end
        local state = { price = purchases.PRICE, appraiser = appraiser, left = stock, tolls = 0 }
        return { id = SHOP, script = "edition", state = state, items = purchases.stall(SHOP).items }
    end,
    setup = function(ctx: common.Context)
        local function appraiser_id(at: number): string
            return `edition{at}:appraiser`
        end
        home, buyers, variant = ctx.home(SHOP), common.avatars(ctx, BUYER_PREFIX, ctx.n - 2), ctx.variant
        local at = 1
        while ctx.home(appraiser_id(at)) == home do
            at += 1
        end
        appraiser, stock = appraiser_id(at), if variant == "sell-out" then EDITION else PLENTY
    end,
    audit = function(object: { [string]: any }): boolean
        if object.id ~= SHOP then
            return purchases.audit(object)
        end
        local sales = { state = { sold = stock - object.state.left }, items = object.items }
        return purchases.audit(sales) and (object.state.left == 0) == (variant == "sell-out")
    end,
    streams = {
        {
            name = "visit",
            share = 1,
            request = function(): common.Request
                local avatar = buyers.id(common.away_from(home, buyers.homes))
                local event = if variant == "toll" then "toll" else "buy"
                return { to = SHOP, event = event, avatar = avatar, offer = purchases.OFFER }
            end,
            check = common.checking(function(request: common.Request, reply: common.Reply): boolean
                if request.event == "toll" then
                    return reply.result == purchases.PRICE
                elseif reply.result == "sold out" then
                    return variant == "sell-out"
                end
                local is_new = not was_left[reply.result]
                was_left[reply.result] = true
                return is_new and reply.result >= 0 and reply.result < stock
            end),
        },
    },
}
