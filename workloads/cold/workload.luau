--!strict
-- One bounded read of a remote avatar that the reader's node has not seen lately.

local strangers = require("../strangers")

return strangers.workload("cold", "badge-reader", 1, function(reader: string, ids: { string })
    return { to = reader, event = "touch", avatar = ids[1] } :: { [string]: any }
end)
