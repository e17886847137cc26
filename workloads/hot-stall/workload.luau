--!strict
-- Everyone buys from one stall, and no buyer is on its node.

return require("../purchases").workload("hot", 100_001, function(_: number): number
    return 1
end)
