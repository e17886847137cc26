--!strict
-- The `smith` workload, but each sword is unique, and is minted for its sale.

local workload = (require :: any)("../smith/workload")

local PRICE, SHARE = 10, 1
local OPENING_COINS = 1_000_000

workload.streams[1].mints = { sword = 1 }

function workload.audit(object: { [string]: any }): boolean
    local coins: number, swords = object.items.coins or 0, 0
    for item in object.items do
        swords += if string.find(item, "#") then 1 else 0
    end
    local sales: number? = object.state.sold
    if sales then
        return coins == sales * (PRICE - SHARE) and swords == 0
    end
    return if object.state.is_affiliate then swords == 0 else coins + swords * PRICE == OPENING_COINS
end

return workload
