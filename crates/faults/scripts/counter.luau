-- The careless increment: read, suspend, write. The runtime must restart it or raise `conflict`.
local counter = {}

function counter.add(self: Self, event: Event): number
    if self.state.locks then
        world.lock("count")
    end
    local count = self.state.count
    if event.args.effect_first then
        self.state.begun += 1
    end
    world.sleep(event.args.sleep_ms, { hold = false })
    self.state.count = count + 1
    return count + 1
end

return counter
