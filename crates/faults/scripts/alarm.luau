-- One timer that is set again after each ring, and one that repeats for ever.
local alarm = {}

function alarm._init(self: Self)
    world.every(self.state.period_ms, "_tick")
end

function alarm._tick(self: Self)
    self.state.ticks += 1
end

function alarm.set(self: Self, event: Event): any
    if self.state.armed then
        return "armed"
    end
    self.state.armed = event.args.token
    self.state.sets += 1
    world.after(event.args.delay_ms, "_ring", { token = event.args.token })
    return self.state.sets
end

function alarm._ring(self: Self, event: Event)
    if self.state.armed ~= event.args.token then
        self.state.stray = event.args.token
    end
    self.state.armed = nil
    self.state.rings += 1
end

return alarm
