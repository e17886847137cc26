-- `_watch_lost` waits behind a holder, which ends the watch or sets it again.

local LIGHT = [[return {
    follow = function(self, event)
        local old = self.state.target
        if event.args.books then world.call("hall:booker", "book") end
        if old and not event.args.keeps then world.unwatch(old) end
        self.state.target = event.args.id
        world.watch(event.args.id, "_moved")
    end,
    pretend = function() world.after(100, "_watch_lost", { id = "nobody" }) end,
    leave = function() world.destroy() end,
    _moved = function() end,
    _watch_lost = function(self)
        self.state.target = nil
        self.state.losses += 1
    end,
    book = function() world.sleep(500) end }]]

local function state_after(change: { [string]: any }, meanwhile: () -> ()): any
    sim.deploy("light", LIGHT)
    sim.spawn("hall:booker", { script = "light" })
    sim.spawn("stage:light", { script = "light", state = { losses = 0 } })
    sim.spawn("cast:ada", { script = "light" })
    sim.spawn("bo")
    sim.send("stage:light", "follow", { args = { id = "cast:ada" } })
    sim.advance(500)
    local pending = sim.start("stage:light", "follow", { args = change })
    sim.advance(100)
    meanwhile()
    sim.wait(pending)
    sim.advance(2000)
    expect(sim.failed("stage:light"), {})
    return sim.get("stage:light").state
end

local function delete_ada()
    sim.send("cast:ada", "leave")
end

test("a loss is not told once its watch has ended", function()
    expect(state_after({ id = "bo", books = true }, delete_ada), { target = "bo", losses = 0 })
end)

test("it is told once if its watch has been set again", function()
    expect(state_after({ id = "cast:ada", books = true }, delete_ada), { losses = 1 })
end)

test("it is told if its watch goes on", function()
    expect(state_after({ id = "bo", books = true, keeps = true }, delete_ada), { losses = 1 })
end)

test("a timer of that name is no watch's", function()
    local state = state_after({ id = "bo", books = true }, function()
        sim.send("stage:light", "pretend")
    end)
    expect(state, { losses = 1 })
end)
