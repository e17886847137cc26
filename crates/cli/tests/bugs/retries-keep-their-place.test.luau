-- A send or a timer that is tried again does not land after later ones.

local BOARD = [[
    local function note(self, event)
        if event.args == 1 and self.state.is_jammed then
            error({ code = "refused", message = "jammed" })
        end
        table.insert(self.state.notes, event.args)
    end
    return {
        _plain = note,
        _locked = function(self, event) world.lock("pen"); note(self, event) end,
        _held = function(self, event) world.sleep(400, { hold = true }); note(self, event) end,
        borrow = function() world.lock("pen"); world.sleep(1000) end,
        sends = function(self, event)
            for at = 1, 3 do world.send(self.id, event.args, at) end
        end,
        timers = function(self, event)
            for at = 1, 3 do world.after(100 * at, event.args, at, { id = at }) end
        end,
        cancel = function() world.cancel("_plain", 1) end,
    }
]]

local function jam(kind: string, handler: string)
    sim.deploy("board", BOARD)
    sim.spawn("hall:board", { script = "board", state = { notes = {}, is_jammed = true } })
    sim.start("hall:board", "borrow")
    sim.send("hall:board", kind, { args = handler })
    sim.advance(3000)
end

for _, kind in { "sends", "timers" } do
    for _, handler in { "_plain", "_locked", "_held" } do
        for _, crashes in { false, true } do
            test(`later {kind} of {handler} wait for the first{if crashes then ", through a crash" else ""}`, function()
                jam(kind, handler)
                if crashes then
                    sim.crash("hall:board")
                    sim.advance(3000)
                end
                sim.write("hall:board", { set = { is_jammed = false } })
                sim.advance(30000)
                expect(sim.get("hall:board").state.notes, { 1, 2, 3 })
                expect(sim.failed("hall:board"), {})
            end)
        end
    end
end

test("later timers go on as soon as the failing one is cancelled", function()
    jam("timers", "_plain")
    expect(sim.get("hall:board").state.notes, {})
    sim.send("hall:board", "cancel")
    sim.advance(50)
    expect(sim.get("hall:board").state.notes, { 2, 3 })
end)

test("a timer that has held others up for ten minutes is listed", function()
    jam("timers", "_plain")
    sim.advance(12 * 60000)
    sim.write("hall:board", { set = { is_jammed = false } })
    sim.advance(70000)
    expect(sim.get("hall:board").state.notes, { 2, 3 })
    expect(sim.retry_failed("hall:board"), 1)
end)

local function prune(how: string)
    sim.deploy("garden", `return \{ ask = function(self) {how} end,` .. [[
        _prune = function()
            local view = world.read("bed:flower", { fresh = true })
            world.sleep(1000)
            world.write(view.id, { set = { height = view.state.height // 2 }, if_version = view.version })
        end,
        _rest = function() end,
    }]])
    sim.spawn("bed:flower", { state = { height = 10 } })
    sim.spawn("park:garden", { script = "garden" })
    sim.send("park:garden", "ask")
    sim.advance(400)
    sim.write("bed:flower", { add = { height = 2 } })
    sim.advance(5000)
end

for kind, plan in { send = "world.send(self.id, %q)", timer = "world.after(0, %q)" } do
    test(`a {kind} whose only write was refused is tried again`, function()
        prune(string.format(plan, "_prune"))
        expect(sim.get("bed:flower").state.height, 6)
    end)

    test(`it is listed instead if a later {kind} has passed it`, function()
        prune(string.format(`{plan} {plan}`, "_prune", "_rest"))
        expect(sim.get("bed:flower").state.height, 12)
        expect(sim.retry_failed("park:garden"), 1)
    end)
end
