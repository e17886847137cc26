-- An object whose `_init` and ticks can be made slow or made to fail.
local clockwork = {}

function clockwork._init(self)
    if self.state.slow_start then
        world.sleep(self.state.slow_start)
    end
    self.state.label = self.state.name:upper()
    self.state.starts = (self.state.starts or 0) + 1
    if self.state.reads then
        world.read(self.state.reads, { fresh = true, timeout_ms = 100 })
    end
    self.state.running, self.state.most, self.state.ticks = 0, 0, {}
    if self.state.every then
        world.every(self.state.every, "_tick")
    end
end

function clockwork._tick(self)
    table.insert(self.state.ticks, world.now())
    self.state.running += 1
    self.state.most = math.max(self.state.most, self.state.running)
    if self.state.lasts then
        world.sleep(self.state.lasts)
    end
    self.state.running -= 1
    assert(not self.state.ticks_fail, "this tick fails")
end

function clockwork.note(self, event)
    self.state.notes = (self.state.notes or "") .. event.args
end

function clockwork.tell(_self, event)
    world.send(event.args, "note", "a")
    world.send(event.args, "note", "b")
end

function clockwork.label(self)
    return { label = self.state.label, starts = self.state.starts }
end

return clockwork
