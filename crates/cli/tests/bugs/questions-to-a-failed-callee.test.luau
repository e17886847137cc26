-- A caller asks a failed callee whether it can call back, and its client's later requests wait behind it.

local function delay_after(gap_ms: number): number
    sim.cut("far:purse")
    sim.deploy("purse", [[return {
        give = function(self, event) self.state.gold -= 10; world.call(event.args, "receive") end,
        receive = function(self) self.state.gold += 10 end }]])
    sim.heal()
    for _, id in { "near:purse", "near:other", "far:purse" } do
        sim.spawn(id, { script = "purse", state = { gold = 100 } })
    end
    sim.send("near:purse", "give", { args = "near:other" })
    sim.cut("far:purse")
    sim.start("near:purse", "give", { avatar = "ada", args = "far:purse" })
    sim.advance(gap_ms)
    local began = sim.now()
    sim.send("near:purse", "give", { avatar = "bo", args = "near:other" })
    return sim.now() - began
end

for _, gap_ms in { 0, 50, 300 } do
    test(`another avatar's call to a healthy object {gap_ms} ms later waits only until the question is overdue`, function()
        local ms = delay_after(gap_ms)
        assert(ms < math.max(250 - gap_ms, 0) + 20, `it waited {ms} ms`)
    end)
end

test("a second question to the failed callee delays no one", function()
    delay_after(300)
    sim.start("near:purse", "give", { avatar = "cy", args = "far:purse" })
    local began = sim.now()
    sim.send("near:purse", "give", { avatar = "bo", args = "near:other" })
    expect(sim.now() - began < 20, true)
end)

-- Later events that share no field with the caller cannot pass it either.

local DESK = [[return {
    open = function(self)
        self.state.opened += 1
        world.spawn({ name = "child" })
        world.send("near:book", "note", "hello,")
        world.call("far:desk", "note", "first,")
    end,
    close = function(self) self.state.closed = true end,
    part = function() world.send("near:book", "note", "goodbye,") end,
    follow = function() world.call("far:desk", "note", "second,") end,
    look = function() return (pcall(world.read, "near:child", { fresh = true })) end,
    note = function(self, event) self.state.notes ..= event.args end }]]

local function send_behind_a_caller(name: string): any
    sim.slow("far:desk", 150)
    sim.deploy("desk", DESK)
    for _, id in { "near:desk", "near:book", "far:desk" } do
        sim.spawn(id, { script = "desk", state = { opened = 0, notes = "" } })
    end
    sim.start("near:desk", "open")
    return sim.send("near:desk", name)
end

test("a later event that sets another field is not seen without the caller's change", function()
    send_behind_a_caller("close")
    expect(sim.get("near:desk").state, { opened = 1, closed = true, notes = "" })
end)

test("one that uses nothing of its object sends after the caller", function()
    send_behind_a_caller("part")
    sim.advance(1000)
    expect(sim.get("near:book").state.notes, "hello,goodbye,")
end)

test("one that only calls does so after the caller", function()
    send_behind_a_caller("follow")
    sim.advance(1000)
    expect(sim.get("far:desk").state.notes, "first,second,")
end)

test("one that only reads another object finds what the caller has spawned", function()
    expect(send_behind_a_caller("look"), true)
end)
