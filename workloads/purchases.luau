--!strict
-- Stalls and their buyers: 10 coins for an apple, between objects of different nodes.

local common = require("./common")

local purchases = {}

local PRICE = 10
local OPENING_COINS = 1_000_000
local OPENING_STOCK = 1_000_000_000

purchases.PRICE = PRICE
purchases.OFFER = { give = { coins = PRICE }, want = { apple = 1 } }

function purchases.stall(id: string): common.Object
    return { id = id, script = "apple-stall", state = { price = PRICE, sold = 0 }, items = { apple = OPENING_STOCK } }
end

function purchases.purse(): { [string]: number }
    return { coins = OPENING_COINS }
end

-- Totals would not show a purchase that moved the coins and left the apple.
function purchases.audit(object: { [string]: any }): boolean
    local coins: number, apples: number = object.items.coins or 0, object.items.apple or 0
    local sold: number? = object.state.sold
    if sold then
        return coins == sold * PRICE and apples == OPENING_STOCK - sold
    end
    return coins + apples * PRICE == OPENING_COINS
end

-- A workload of purchases alone. `stalls_of` says how many of n objects are stalls.
function purchases.workload(prefix: string, objects: number, stalls_of: (n: number) -> number): { [string]: any }
    local stall_homes: { number }, sold: { number } = {}, {}
    local buyers: common.Avatars
    local buyer_prefix = prefix .. "-buyer-"

    local function stall_id(number: number): string
        return prefix .. number .. ":stall"
    end

    return {
        objects = objects,
        variants = { "even" },
        object = function(i: number, n: number): common.Object
            if i <= stalls_of(n) then
                return purchases.stall(stall_id(i))
            end
            return { id = buyer_prefix .. (i - stalls_of(n)), items = purchases.purse() }
        end,
        setup = function(ctx: common.Context)
            local count = stalls_of(ctx.n)
            stall_homes = common.homes(ctx, count, stall_id)
            buyers = common.avatars(ctx, buyer_prefix, ctx.n - count)
            sold = table.create(count, 0)
        end,
        audit = purchases.audit,
        streams = {
            {
                name = "purchase",
                share = 1,
                counted_in = "sold",
                request = function(ctx: common.Context): common.Request
                    local stalls = #stall_homes
                    local stall = if ctx.variant == "even" then ctx.random(stalls) else ctx.zipf(stalls, 0.99)
                    return {
                        to = stall_id(stall),
                        event = "buy",
                        avatar = buyers.id(common.away_from(stall_homes[stall], buyers.homes)),
                        offer = purchases.OFFER,
                        stall = stall,
                        sold = sold[stall],
                    }
                end,
                -- A sale's number is above that of every sale acknowledged before it was asked for.
                check = common.checking(function(request: common.Request, reply: common.Reply): boolean
                    sold[request.stall] = math.max(sold[request.stall], reply.result)
                    return reply.result > request.sold
                end),
            },
        },
    }
end

return purchases
