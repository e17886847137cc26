local SOURCE = [[
local eye = {}
function eye.set(self, event) world.sense("_seen", event.args, if event.args then 5 else nil) end
function eye.slip(self) world.sense("_seen", vector.zero, 5); error("slipped") end
function eye.many(self, event) for n = 1, event.args do world.sense(`_s{n}`, vector.zero, 1) end end
function eye.try(self, event) return world[event.args.call](event.args.a, event.args.b, event.args.c) end
function eye._seen(self, event)
    if self.state.asks then world.read(self.state.asks, { fresh = true, timeout_ms = 100 }) end
    self.state.trail ..= `+{table.concat(event.args.entered)}-{table.concat(event.args.left)} `
end
function eye.remember(self)
    local found = world.near(vector.zero, 5)
    self.state.began = true
    world.sleep(2000)
    return found
end
function eye.set_around_call(self)
    world.sense("_seen", vector.zero, 5)
    world.call("far:eye", "rest")
    world.call("far:eye", "rest")
    world.sense("_seen", vector.zero, 5)
end
function eye.rest(self) world.sleep(100) end
return eye
]]
local IN, OUT = vector.create(0, 5, 0), vector.create(20, 0, 0)

local function setup(asks: string?)
    sim.deploy("eye", SOURCE)
    sim.spawn("far:eye", { script = "eye" })
    sim.spawn("r:eye", { script = "eye", state = { trail = "", asks = asks } })
end

local function trail_after(positions: { [string]: vector }): string
    sim.frame("r", positions)
    return sim.get("r:eye").state.trail
end

test("a sensor that moves reports only the difference, and one that has ended begins afresh", function()
    setup()
    sim.send("r:eye", "set", { args = vector.zero })
    expect(trail_after({ a = IN, b = OUT }), "+a- ")
    sim.send("r:eye", "set", { args = IN })
    expect(trail_after({ a = IN, b = OUT }), "+a- ")
    sim.send("r:eye", "set", { args = OUT })
    expect(trail_after({ a = IN, b = OUT }), "+a- +b-a ")
    sim.send("r:eye", "set")
    expect(trail_after({ a = OUT }), "+a- +b-a ")
    sim.send("r:eye", "set", { args = OUT })
    expect(trail_after({ b = OUT }), "+a- +b-a +b- ")
    expect(trail_after({}), "+a- +b-a +b- +-b ")
end)

test("a turn that fails sets no sensor", function()
    setup()
    expect_error("script_error", sim.send, "r:eye", "slip")
    expect(trail_after({ a = IN }), "")
end)

test("reports keep their order while their handler is tried again, and through a crash", function()
    setup("far:eye")
    sim.send("r:eye", "set", { args = vector.zero })
    sim.cut("far:eye")
    for _ = 1, 2 do
        sim.frame("r", { a = IN })
        sim.advance(60)
        sim.frame("r", { a = OUT })
    end
    sim.crash("r:eye")
    expect(trail_after({ a = IN }), "")
    sim.heal()
    sim.advance(10000)
    expect(trail_after({ a = IN }), "+a- +-a +a- +-a +a- ")
end)

test("what a handler found is replayed by an owner that has no frame", function()
    setup()
    sim.frame("r", { b = IN, a = IN, c = vector.one, d = OUT })
    local pending = sim.start("r:eye", "remember")
    sim.advance(100)
    sim.crash("r:eye")
    expect(sim.wait(pending), { { id = "c", position = vector.one }, { id = "a", position = IN }, { id = "b", position = IN } })
end)

test("a handler that ends a sensor does not pass a holder that sets it", function()
    setup()
    local holder = sim.start("r:eye", "set_around_call")
    sim.advance(50)
    sim.send("r:eye", "set")
    sim.wait(holder)
    expect(trail_after({ a = IN }), "")
end)

test("bad arguments and too many sensors are refused", function()
    setup()
    sim.frame("r", {})
    local mistakes: { any } = {
        { call = "near", a = { 1, 2, 3 }, b = 1 },
        { call = "near", a = IN, b = -1 },
        { call = "near", a = IN, b = 1, c = { limit = 0 } },
        { call = "near", a = IN, b = 1, c = { fresh = true } },
        { call = "sense", a = "_seen", b = IN },
        { call = "sense", a = "_seen", c = 5 },
        { call = "sense", a = "_seen", b = IN * 1e20, c = 5 },
    }
    for _, args in mistakes do
        expect_error("invalid", sim.send, "r:eye", "try", { args = args })
    end
    expect_error("limit", sim.send, "r:eye", "many", { args = 65 })
    sim.send("r:eye", "many", { args = 64 })
end)
