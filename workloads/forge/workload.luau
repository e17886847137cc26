--!strict
-- Sales of two legs, each of a unique sword that is minted for it.

local sales = require("../sales")

return sales.workload("forge", true)
