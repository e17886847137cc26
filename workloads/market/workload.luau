--!strict
-- Only cross-server purchases: ten avatars for each stall, and stalls drawn by Zipf 0.99.

local purchases = require("../purchases")

return purchases.workload("market", 110_000, function(n: number): number
    return math.max(1, n // 11)
end)
