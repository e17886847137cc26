--!strict
-- Ten cold remote reads, written as a creator would write them: one after another in a `for` loop.

local strangers = require("../strangers")

return strangers.workload("loop", "roll-call", 10, function(reader: string, ids: { string })
    return { to = reader, event = "call", args = { ids = ids } } :: { [string]: any }
end)
