-- A client's events that change their object before they first wait take effect in order.

local known_bug = require("./known_bug")

local RELAY = [[return {
    call = function(self, event) self.state.order ..= event.args; return world.call("far:relay", "nothing") end,
    open = function(self, event) self.state.order ..= event.args; world.call("far:relay", "nothing", nil, { hold = false }) end,
    loop = function(self, event) self.state.order ..= event.args; return world.call("far:relay", "answer") end,
    write = function(self, event) self.state.order ..= event.args; return world.write("far:relay", { add = { n = 1 } }) end,
    set = function(self, event) self.state.order ..= event.args end,
    show = function(self) return self.state.order end,
    other = function(self) self.state.other = true end,
    answer = function(_, event) world.call(event.from, "nothing") end,
    nothing = function() end }]]

local function relays(ms: number)
    sim.slow("far:relay", ms)
    sim.deploy("relay", RELAY)
    sim.spawn("near:relay", { script = "relay", state = { order = "" } })
    sim.spawn("far:relay", { script = "relay" })
end

local function send_in_turn(names: { string }, gap_ms: number, count: number, halfway: (() -> ())?)
    local pending, order, shown = {}, "", {}
    for index = 1, count do
        local name, avatar = names[index % #names + 1], if index % 3 == 0 then "ada" else nil
        pending[index] = sim.start("near:relay", name, { args = `{index},`, avatar = avatar })
        if name == "show" then
            shown[index] = order
        else
            order ..= `{index},`
        end
        sim.advance(gap_ms)
        if halfway and index == count // 2 then
            halfway()
        end
    end
    for index, one in pending do
        local answer = sim.wait(one)
        expect(shown[index] and answer, shown[index])
    end
    expect(sim.get("near:relay").state.order, order)
end

for _, names in { { "call", "set" }, { "call", "write", "show", "call", "set" }, { "set", "loop", "call", "show" } } do
    for _, gap_ms in { 0, 10, 45 } do
        local events = `{table.concat(names, ", ")} every {gap_ms} ms`
        test(`{events} keep their order if the callee is slow, and has never answered`, function()
            relays(300)
            send_in_turn(names, gap_ms, 24)
        end)

        test(`{events} keep their order if the callee is cut off at first`, function()
            relays(10)
            sim.cut("far:relay")
            send_in_turn(names, gap_ms, 24, function()
                sim.advance(400)
                sim.heal()
            end)
        end)
    end
end

for _, ms in { 120, 200 } do
    for _, has_failed_over in { false, true } do
        test(`a stream is neither refused nor passed as its line clears, at {ms} ms, failover {has_failed_over}`, function()
            relays(ms)
            if has_failed_over then
                sim.send("near:relay", "nothing")
                sim.crash("near:relay")
                sim.get("near:relay")
            end
            send_in_turn({ "call", "call", "write" }, 3, 160)
        end)
    end
end

test("an event for no avatar that uses something else does not wait for those", known_bug(380, "it waited", function()
    relays(0)
    sim.cut("far:relay")
    for _, name in { "call", "set", "call" } do
        sim.start("near:relay", name, { args = name })
    end
    local began = sim.now()
    sim.send("near:relay", "other")
    expect(sim.now() - began < 2100, true)
    assert(sim.now() - began < 120, `it waited {sim.now() - began} ms`)
end))

test("a call with `hold = false` asks nothing, so it keeps its place and delays no one", function()
    relays(0)
    sim.cut("far:relay")
    sim.start("near:relay", "open", { args = "first," })
    local began = sim.now()
    sim.send("near:relay", "set", { args = "second," })
    expect({ sim.now() - began < 120, sim.get("near:relay").state.order }, { true, "first,second," })
end)

for _, ms in { 0, 40, 300 } do
    test(`plain requests keep their places among callers whose callee takes {ms} ms`, function()
        relays(ms)
        sim.send("near:relay", "call", { args = "zero," })
        local first = sim.start("near:relay", "call", { args = "first," })
        expect(sim.get("near:relay").state.order, "zero,first,")
        local second = sim.start("near:relay", "call", { args = "second," })
        sim.write("near:relay", { set = { order = "written," } })
        sim.wait(first)
        sim.wait(second)
        expect(sim.get("near:relay").state.order, "written,")
    end)
end
