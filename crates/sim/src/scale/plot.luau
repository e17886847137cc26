--!strict
-- One creator's plot in the city. Each plot gets a copy with its own badge.

local BADGE = 0

local plot = {}

function plot._init(self: Self)
    world.every(3000 + BADGE % 4000, "_tick")
    world.watch(self.state.neighbour, "_seen")
end

function plot._tick(self: Self)
    if BADGE % 2 == 0 then
        self.state.ticks = (self.state.ticks or 0) + 1
    end
end

function plot._seen(self: Self, event: WatchEvent)
    assert(event.view.state.visits >= 0, "the view lacks its count")
end

function plot.visit(self: Self): number
    self.state.visits += 1
    return BADGE
end

return plot
