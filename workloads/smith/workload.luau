--!strict
-- Sales of two legs, from stock.

local sales = require("../sales")

return sales.workload("smith", false)
