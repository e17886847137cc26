-- An upgrade starts handlers again that have had no effect. One that waited for a lock stays ahead of a later one that was reading.

local DOOR = [[return {
    state_version = %d,
    _upgrade = function() end,
    borrow = function() world.lock("pen"); world.sleep(3000) end,
    note = function(self, event)
        if event.args == "close" then world.read("far:sign", { fresh = true }) end
        world.lock("pen")
        table.insert(self.state.trail, event.args)
    end,
    send = function(self, event) world.send(self.id, "note", event.args) end,
    plan = function(_, event) world.after(0, "note", event.args) end,
    look = function() end,
}]]

for _, way in { "send", "plan", "note" } do
    test(`two by {way} keep their order`, function()
        sim.deploy("door", string.format(DOOR, 1))
        sim.spawn("near:door", { script = "door", state = { trail = {} } })
        sim.spawn("far:sign")
        sim.slow("far:sign", 1500)
        sim.start("near:door", "borrow")
        for _, word in { "open", "close" } do
            sim.advance(20)
            sim.start("near:door", way, { args = word, avatar = "ada" })
        end
        sim.advance(20)
        sim.heal()
        sim.deploy("door", string.format(DOOR, 2))
        sim.send("near:door", "look")
        sim.advance(8000)
        expect(sim.get("near:door").state.trail, { "open", "close" })
    end)
end

local WAGES = [[return {
    state_version = %d,
    _upgrade = function() world.sleep(500); world.after(3000, "_pay", "bo", { id = 1 }) end,
    hire = function() world.after(0, "_pay", "ada", { id = 1 }) end,
    _pay = function(self, event) world.sleep(2500); self.state[event.args] = true end,
    look = function() end,
}]]

for _, crashes in { false, true } do
    test(`a timer that was asleep runs though the upgrade sets it again, with a crash: {crashes}`, function()
        sim.deploy("wages", string.format(WAGES, 1))
        sim.spawn("near:wages", { script = "wages" })
        sim.send("near:wages", "hire")
        sim.deploy("wages", string.format(WAGES, 2))
        sim.start("near:wages", "look")
        sim.advance(100)
        if crashes then
            sim.crash("near:wages")
        end
        sim.advance(10000)
        expect(sim.get("near:wages").state, { ada = true, bo = true })
    end)
end
