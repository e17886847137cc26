-- One handler holds a lock and then needs the gate. Another holds the gate, and its call back needs the lock.
-- A call back does not wait for a lock, so it raises `conflict` at once, and no one sees a handler half done.

local DESK = [[return {
    audit = function(self, event) world.lock("books"); world.sleep(100); world.call("far:clerk", event.args) end,
    visit = function(self, event) world.call(event.args, event.args == self.id and "sign" or "relay") end,
    sign = function(self) world.lock("books"); self.state.signed += 1 end,
    relay = function() world.call("near:desk", "sign") end,
    plain = function() end,
    busy = function(self) world.call(self.id, "plain") end,
}]]

local function race(audit: string, callee: string)
    sim.deploy("desk", DESK)
    sim.spawn("near:desk", { script = "desk", state = { signed = 0 } })
    sim.spawn("far:clerk", { script = "desk" })
    local auditor = sim.start("near:desk", "audit", { args = audit })
    sim.advance(20)
    local began = sim.now()
    expect_error("conflict", sim.send, "near:desk", "visit", { args = callee })
    expect(sim.now() - began < 80, true)
    sim.wait(auditor)
    sim.advance(1000)
    expect(sim.get("near:desk").state.signed, 0)
    sim.send("near:desk", "visit", { args = callee })
    expect(sim.get("near:desk").state.signed, 1)
end

for name, callee in { ["a call to oneself"] = "near:desk", ["a call back"] = "far:clerk" } do
    test(`{name} gets a lock only once it is free, if its holder needs no gate`, function()
        race("plain", callee)
    end)

    test(`{name} gets a lock only once it is free, if its holder needs the gate`, function()
        race("busy", callee)
    end)
end

local OFFICE = [[return {
    audit = function(self, event)
        world.lock("books")
        world.sleep(event.args.ms)
        local seen = event.args.field and self.state[event.args.field]
        world.call(event.args.to, event.args.name)
        return seen
    end,
    visit = function(self, event) self.state.visits += 1; world.call(event.args.to, event.args.name) end,
    sign = function(self) world.lock("books"); self.state.signed += 1; world.write("town:clerk", { add = { notes = 1 } }) end,
    late_sign = function(self) world.sleep(200); world.call(self.id, "sign") end,
    relay = function(_, event) world.sleep(200); world.call(event.from, "sign") end,
    greet = function(self) self.state.visits += 1; world.write("town:clerk", { add = { notes = 1 } }) end,
    back = function(_, event) world.call(event.from, "note") end,
    late_note = function() world.sleep(200) end,
    note = function() pcall(world.write, "town:clerk", { add = { notes = 1 } }) end,
}]]

local function open_offices()
    sim.deploy("office", OFFICE)
    for _, id in { "east:office", "west:office", "town:clerk" } do
        sim.spawn(id, { script = "office", state = { visits = 0, signed = 0, notes = 0 } })
    end
end

local function start(id: string, name: string, args: any): any
    local pending = sim.start(id, name, { args = args })
    sim.advance(20)
    return pending
end

-- Gives each one's error, or "done". None may wait for a timeout.
local function finish(all: { any }): { string }
    local began, ends = sim.now(), {}
    for at, one in all do
        local worked, failure = pcall(sim.wait, one)
        ends[at] = if worked then "done" else failure.code
    end
    expect(sim.now() - began < 1500, true)
    return ends
end

for order, ms in { before = 100, after = 400 } do
    for how, crashes in { [""] = false, [", and the owner crashes"] = true } do
        test(`the lock's holder needs the gate {order} the call back needs the lock{how}`, function()
            open_offices()
            local audit = start("east:office", "audit", { ms = ms, to = "town:clerk", name = "back" })
            local visit = start("east:office", "visit", { to = "west:office", name = "relay" })
            if crashes then
                sim.advance(150)
                sim.crash("east:office")
            end
            expect(finish({ audit, visit }), { "done", "conflict" })
            expect(sim.get("east:office").state.signed, 0)
        end)
    end

    test(`a lock's holder calls an object {order} that one's call needs the lock`, function()
        open_offices()
        local audit = start("east:office", "audit", { ms = ms, to = "west:office", name = "greet" })
        local visit = start("west:office", "visit", { to = "east:office", name = "late_sign" })
        expect(finish({ audit, visit }), { "done", "conflict" })
        expect({ sim.get("east:office").state.signed, sim.get("west:office").state.visits }, { 0, 2 })
    end)
end

test("a circle's call gets a lock whose holder needs the gate", function()
    sim.slow("west:office", 40)
    open_offices()
    local audit = start("east:office", "audit", { ms = 400, to = "town:clerk", name = "back" })
    local west = sim.start("west:office", "visit", { args = { to = "east:office", name = "sign" } })
    local east = start("east:office", "visit", { to = "west:office", name = "greet" })
    expect(finish({ audit, west, east }), { "done", "done", "done" })
    expect(sim.get("east:office").state.signed, 1)
end)

test("both go on if the caller catches its call back's conflict", function()
    open_offices()
    sim.deploy("desk", [[local function calls(name: string)
            for _ = 1, 3 do
                world.call("town:clerk", name)
            end
        end
        return {
            audit = function(self) world.lock("books"); world.sleep(100); self.state.audits += 1; calls("late_note") end,
            visit = function(self)
                pcall(world.call, self.id, "sign", nil, { timeout_ms = 200 })
                calls("note")
                self.state.visits += 1
            end,
            sign = function(self) world.lock("books"); self.state.signed += 1 end }]])
    sim.spawn("hall:desk", { script = "desk", state = { audits = 0, visits = 0, signed = 0 } })
    expect(finish({ start("hall:desk", "audit"), start("hall:desk", "visit") }), { "done", "done" })
    sim.advance(100)
    expect(sim.get("hall:desk").state, { audits = 1, visits = 1, signed = 0 })
end)

test("the lock's holder needs a field of the caller's", function()
    open_offices()
    local audit = start("east:office", "audit", { ms = 100, field = "visits", to = "town:clerk", name = "back" })
    local visit = start("east:office", "visit", { to = "west:office", name = "relay" })
    expect(finish({ audit, visit }), { "done", "conflict" })
end)

-- The lock's holder needs `field` once it has changed `audits`, which the caller needs too.
local function cross(field: string): { any }
    open_offices()
    sim.deploy("desk", string.format([[return {
        audit = function(self)
            world.lock("books")
            world.sleep(100)
            self.state.audits += 1
            world.call("town:clerk", "note")
            return self.state.%s
        end,
        visit = function(self)
            self.state.visits += 1
            local is_signed = pcall(world.call, self.id, "sign")
            self.state.audits += 1
            return is_signed
        end,
        sign = function(self) self.state.asked += 1; world.lock("books"); self.state.signed += 1 end }]], field))
    sim.spawn("hall:desk", { script = "desk", state = { audits = 0, visits = 0, signed = 0, asked = 0 } })
    local audit, visit = start("hall:desk", "audit"), start("hall:desk", "visit")
    return { sim.wait(audit), sim.wait(visit) }
end

for field, seen in { signed = 0, visits = 1, asked = 0 } do
    test(`the lock's holder sees {field} as the caller has left it, and nothing of the refused call back`, function()
        expect(cross(field), { seen, false })
        expect(sim.get("hall:desk").state, { audits = 2, visits = 1, signed = 0, asked = 0 })
    end)
end

test("with no lock, a call back does not pass the gate of an outer caller that has stopped waiting", function()
    open_offices()
    sim.deploy("desk", [[return {
        outer = function(self)
            self.state.ended += 0
            pcall(world.call, self.id, "middle", nil, { timeout_ms = 100 })
            pcall(world.call, "town:clerk", "note")
        end,
        middle = function(self)
            self.state.middle = true
            world.call("town:clerk", "late_note")
            pcall(world.call, self.id, "inner")
        end,
        inner = function(self)
            self.state.begun += 1
            pcall(world.call, "town:clerk", "note")
            self.state.ended += 1
        end }]])
    sim.spawn("hall:desk", { script = "desk", state = { begun = 0, ended = 0 } })
    pcall(sim.send, "hall:desk", "outer")
    sim.advance(5000)
    local state = sim.get("hall:desk").state
    expect(state.ended, state.begun)
end)
