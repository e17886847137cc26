local walker = {}

function walker.ring(self: any): number
    self.state.rings += 1
    return self.state.badge
end

return walker
