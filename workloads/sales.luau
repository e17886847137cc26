--!strict
-- Everyone buys from one smith, who pays a tenth of each sale to one affiliate. Neither that nor any buyer is on the
-- smith's node.

local common = require("./common")

-- Nodes are not known when the objects are made, so there are several affiliates to choose from.
local AFFILIATES = 16
local PRICE, SHARE = 10, 1
local OPENING_COINS = 1_000_000
local OPENING_STOCK = 1_000_000_000
local OFFER = { give = { coins = PRICE }, want = { sword = 1 } }

local sales = {}

--- `name` is the smith's script, and begins every id. A smith that `mints` its swords has no stock.
function sales.workload(name: string, mints: boolean): any
    local smith, buyer = `{name}:smith`, `{name}-buyer-`
    local stock = if mints then 0 else OPENING_STOCK
    local home, affiliate, sold = 0, "", 0
    local buyers: common.Avatars

    local function affiliate_id(number: number): string
        return `{name}-guild{number}:affiliate`
    end

    return {
        objects = 100_001 + AFFILIATES,
        object = function(i: number): common.Object
            if i == 1 then
                local state = { price = PRICE, sold = 0 }
                return { id = smith, script = name, state = state, items = { sword = stock } }
            elseif i <= 1 + AFFILIATES then
                return { id = affiliate_id(i - 1), state = { is_affiliate = true } }
            end
            return { id = buyer .. (i - 1 - AFFILIATES), items = { coins = OPENING_COINS } }
        end,
        setup = function(ctx: common.Context)
            home = ctx.home(smith)
            for number, other in common.homes(ctx, AFFILIATES, affiliate_id) do
                affiliate = if other ~= home then affiliate_id(number) else affiliate
            end
            buyers = common.avatars(ctx, buyer, ctx.n - 1 - AFFILIATES)
        end,
        -- With the total of coins, this leaves the affiliate exactly its share.
        audit = function(object: { [string]: any }): boolean
            local coins: number, swords: number = object.items.coins or 0, object.items.sword or 0
            for item in object.items do
                swords += if string.find(item, "#") then 1 else 0
            end
            local count: number? = object.state.sold
            if count then
                return coins == count * (PRICE - SHARE) and swords == if mints then 0 else stock - count
            end
            return if object.state.is_affiliate then swords == 0 else coins + swords * PRICE == OPENING_COINS
        end,
        streams = {
            {
                name = "sale",
                share = 1,
                counted_in = "sold",
                mints = if mints then { sword = 1 } else nil,
                request = function(): common.Request
                    local avatar = buyers.id(common.away_from(home, buyers.homes))
                    return { to = smith, event = "buy", avatar = avatar, args = affiliate, offer = OFFER, sold = sold }
                end,
                -- A sale's number is above that of every sale acknowledged before it was asked for.
                check = common.checking(function(request: common.Request, reply: common.Reply): boolean
                    sold = math.max(sold, reply.result)
                    return reply.result > request.sold
                end),
            },
        },
    }
end

return sales
