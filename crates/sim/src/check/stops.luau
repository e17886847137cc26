-- Notes when each timer and sleep ends, and when it was due, by the order of their ends.
local function note(self, kind, began, ms)
    table.insert(self.state.ends, { kind = kind, began = began, ms = ms, at = world.now() })
end

return {
    set = function(self, event)
        self.state.ends = {}
        for _, ms in event.args do
            world.after(ms, "_ring", { began = world.now(), ms = ms })
            world.send(self.id, "_doze", ms)
        end
    end,
    _ring = function(self, event)
        note(self, "timer", event.args.began, event.args.ms)
    end,
    _doze = function(self, event)
        local began = world.now()
        self.state.dozers = (self.state.dozers or 0) + 1
        world.sleep(event.args)
        note(self, "sleep", began, event.args)
    end,
}
