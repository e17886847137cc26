-- Holds one value. Every write carries a number that no other write does, so a read names the write that it saw.
local register = {}

function register.get(self: Self): any
    return self.state.value
end

function register.swap(self: Self, event: Event): any
    local was = self.state.value
    self.state.value = event.args.token
    return was
end

return register
