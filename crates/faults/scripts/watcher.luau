-- Watches one register and keeps what a checker needs: the newest version, and each view that broke a rule.
local watcher = { max_age_ms = 200 }

function watcher._init(self: Self)
    world.watch(self.state.target, "_changed")
end

function watcher._changed(self: Self, event: WatchEvent)
    local view = event.view
    if view.version < (self.state.seen or 0) then
        self.state.went_back = { from = self.state.seen, to = view.version }
    end
    if view.age_ms > 200 then
        self.state.too_old = { version = view.version, age_ms = view.age_ms }
    end
    self.state.seen = view.version
end

return watcher
