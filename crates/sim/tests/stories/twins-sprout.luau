--!nonstrict
-- Starts slowly. With no one to report to, it soon goes, and leaves a send waiting.

local sprout = { state_version = 2 }

function sprout._init(self: any)
    world.sleep(self.state.ms)
    if self.state.to then
        world.write(self.state.to, { add = { n = 1 } }, { key = "sprouted", timeout_ms = 50000 })
        self.state.has_started = true
    else
        world.after(2000, "_wither")
    end
end

function sprout._upgrade(self: any)
    self.state.is_upgraded = true
end

function sprout._wither()
    world.destroy()
end

function sprout.knock()
    error({ code = "stale", message = "never" })
end

return sprout
