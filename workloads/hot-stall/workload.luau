--!strict
-- Everyone buys from one stall, and no buyer is on its node.

local purchases = require("../purchases")

return purchases.workload("hot", 100_001, function(_: number): number
    return 1
end)
