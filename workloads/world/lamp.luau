local lamp = {}

function lamp.switch(self: Self): number
    self.state.lit = not self.state.lit
    self.state.switches += 1
    return self.state.switches
end

return lamp
