-- Holds players' unique items until they are sold. A lot's key sorts by kind and then by price, so a search is one page.
local market = {}
local lots = world.store("lots")
local PRICE_MAX = 999_999_999

function market.list(_self: Self, event: AvatarEvent): string
    local item, price = event.args.item, event.args.price
    local kind = string.match(item, "^(.+)#")
    if not kind or price % 1 ~= 0 or price < 1 or price > PRICE_MAX then
        error({ code = "invalid", message = "a lot is one unique item, at a whole price above 0" })
    end
    world.trade({ with = event.avatar, take = { [item] = 1 } })
    local key = string.format("%s %09d %s", kind, price, item)
    lots:set(key, { item = item, price = price, seller = event.avatar })
    return key
end

-- The keys of the twenty cheapest lots of a kind.
function market.search(_self: Self, event: Event): { string }
    local start, keys = `{event.args} `, {}
    for _, lot in lots:page({ after = start, limit = 20 }) do
        if string.sub(lot.key, 1, #start) == start then
            table.insert(keys, lot.key)
        end
    end
    return keys
end

local function lot_at(key: string): { item: string, price: number, seller: string }
    return lots:get(key) or error({ code = "not_found", message = "that lot has gone" })
end

-- One trade pays the seller and hands over the item.
function market.buy(_self: Self, event: AvatarEvent): string
    local lot = lot_at(event.args)
    local price = { coins = lot.price }
    world.trade({ { with = event.avatar, take = price, give = { [lot.item] = 1 } }, { with = lot.seller, give = price } })
    lots:set(event.args, nil)
    return lot.item
end

function market.cancel(_self: Self, event: AvatarEvent)
    local lot = lot_at(event.args)
    if lot.seller ~= event.avatar then
        error({ code = "denied", message = "only its seller may take a lot back" })
    end
    world.trade({ with = lot.seller, give = { [lot.item] = 1 } })
    lots:set(event.args, nil)
end

return market
