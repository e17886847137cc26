-- Wastes time, so that its shard's queue fills and the other lanes meet `overloaded`.
local furnace = {}

function furnace.burn(self: Self): number
    local ash = 0
    for step = 1, 20000 do
        ash = (ash + step) % 1000
    end
    self.state.burnt += 1
    return ash
end

return furnace
