local walker = {}

function walker.ring(self: Self): number
    self.state.rings += 1
    return self.state.badge
end

return walker
