-- One timer that is set again after each ring, and one that repeats for ever.
local alarm = {}

function alarm._init(self: any)
    world.every(self.state.period_ms, "_tick")
end

function alarm._tick(self: any)
    self.state.ticks += 1
end

function alarm.set(self: any, event: any): any
    if self.state.armed then
        return "armed"
    end
    self.state.armed = event.args.token
    self.state.sets += 1
    world.after(event.args.delay_ms, "_ring", { token = event.args.token })
    return self.state.sets
end

function alarm._ring(self: any, event: any)
    if self.state.armed ~= event.args.token then
        self.state.stray = event.args.token
    end
    self.state.armed = nil
    self.state.rings += 1
end

return alarm
