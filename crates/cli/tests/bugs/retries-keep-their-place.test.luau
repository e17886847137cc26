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

local function open_desk(handlers: string)
    sim.deploy("desk", [[
        local function need(self)
            if self.state.is_jammed then error({ code = "stale", message = "jammed" }) end
        end
        local function note(self, event) world.lock("pen"); self.state.notes ..= event.args end
        return {
            borrow = function() world.lock("pen"); world.sleep(1500) end,
            _need = need,
            _note = note,
            _look_and_note = function(self, event) world.read("far:tower", { fresh = true }); note(self, event) end,
    ]] .. handlers .. "}")
    sim.spawn("far:tower", { script = "desk" })
    sim.spawn("hall:desk", { script = "desk", state = { notes = "" } })
    sim.slow("far:tower", 50)
end

local function set_jam(is_jammed: boolean, for_ms: number)
    sim.write("hall:desk", { set = { is_jammed = is_jammed } })
    sim.advance(for_ms)
end

for kind, plan in { send = "world.send(self.id,", timer = "world.after(0," } do
    test(`a {kind} that waits for a lock stays ahead of a later one that fails first`, function()
        open_desk(`post = function(self, event) {plan} "_job", event.args) end,` .. [[
            _job = function(self, event) need(self); world.lock("pen", { hold = false }); need(self); self.state.notes ..= event.args end,
        ]])
        sim.start("hall:desk", "borrow")
        sim.send("hall:desk", "post", { args = "a" })
        sim.advance(200)
        set_jam(true, 0)
        sim.send("hall:desk", "post", { args = "b" })
        sim.advance(2000)
        set_jam(false, 10000)
        expect(sim.get("hall:desk").state.notes, "ab")
    end)
end

for when, ms in { before = 1000, after = 2000 } do
    test(`a timer that gives way still runs, though it is set again {when} that`, function()
        open_desk([[
            plan = function() world.after(100, "_first"); world.after(200, "_note", "a", { id = 1 }) end,
            again = function() world.after(3000, "_note", "b", { id = 1 }) end,
            _first = function(self) world.lock("pen"); need(self) end,
        ]])
        sim.start("hall:desk", "borrow")
        sim.send("hall:desk", "plan")
        set_jam(true, ms)
        sim.send("hall:desk", "again")
        sim.advance(4000)
        set_jam(false, 15000)
        expect(sim.get("hall:desk").state.notes, "ab")
    end)
end

test("a later timer does not join a lock's line before an earlier one that reads first", function()
    open_desk('plan = function() world.after(100, "_look_and_note", "a"); world.after(100, "_note", "b") end')
    sim.start("hall:desk", "borrow")
    sim.send("hall:desk", "plan")
    sim.advance(2000)
    expect(sim.get("hall:desk").state.notes, "ab")
end)

local function strand_a_draft()
    open_desk([[
        plan = function() world.after(100, "_first"); world.after(110, "_need"); world.listen("far:tower", "bell", "_hear") end,
        _first = function(self) world.read("far:tower", { fresh = true }); need(self) end,
        ring = function() world.emit("bell") end,
        _hear = function(self) self.state.notes ..= "bell" end,
    ]])
    sim.send("hall:desk", "plan")
    set_jam(true, 2500)
end

test("a timer that waits behind a retry stops no listener", function()
    strand_a_draft()
    sim.send("far:tower", "ring")
    sim.advance(200)
    expect(sim.get("hall:desk").state.notes, "bell")
end)

test("nor the timers of the next object with its id", function()
    strand_a_draft()
    sim.deploy("desk", [[return {
        vanish = function() world.destroy() end,
        look = function() world.after(0, "_look") end,
        _look = function(self) self.state.seen = world.read("far:tower", { fresh = true }).id end,
    }]])
    sim.send("hall:desk", "vanish")
    sim.spawn("hall:desk", { script = "desk" })
    sim.send("hall:desk", "look")
    sim.advance(500)
    expect(sim.get("hall:desk").state.seen, "far:tower")
end)
