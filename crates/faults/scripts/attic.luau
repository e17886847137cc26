-- Keeps one odd value, in one of the places that a backup must hold, and shows it again.
local attic = {}

-- Long enough for backups to find the value on its way.
local WAIT_MS = 3000

local shelf = world.store("shelf")

function attic.in_state(self: Self, event: Event)
    self.state.value = event.args
end

function attic.in_store(_self: Self, event: Event)
    shelf:set("value", event.args)
end

function attic.in_timer(_self: Self, event: Event)
    world.after(WAIT_MS, "in_store", event.args)
end

function attic.in_sleeper(self: Self, event: Event)
    self.state.slept = true
    world.sleep(WAIT_MS)
    shelf:set("value", event.args)
end

function attic.in_failed_send(self: Self, event: Event)
    shelf:set("value", event.args)
    world.send(self.id, "_watch_lost", event.args)
end

function attic.in_failed_timer(_self: Self, event: Event)
    shelf:set("value", event.args)
    world.every(1000, "_watch_lost", event.args)
end

-- The runtime gives this name a meaning of its own, but a script may use it for a send or a timer too.
function attic._watch_lost()
    error("not finished")
end

function attic.show(self: Self): any
    return self.state.value or shelf:get("value")
end

-- Sends word to an object that will not start, and leaves its id to an heir.
function attic.bequeath(self: Self, event: Event)
    world.send(event.args, "show")
    world.destroy()
end

function attic._init(self: Self)
    if self.state.is_locked then
        world.sleep(1000)
        error("locked")
    end
end

return attic
