local bell = {}

function bell.ring(self: Self, event: Event): string
    self.state.rings = (self.state.rings or 0) + 1
    print("rung by", event.avatar)
    return `ding {self.state.rings}`
end

return bell
