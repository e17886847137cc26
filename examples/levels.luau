-- A module: the rules that every script which awards experience must agree on.
local levels = {}

function levels.of(xp: number): number
    return math.floor(math.sqrt(xp / 100)) + 1
end

return levels
