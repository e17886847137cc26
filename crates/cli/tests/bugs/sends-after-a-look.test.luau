-- Handlers that take the time or a view, write and then send go side by side. Their sends keep the order of their looks.

local function ring(look: string, record: string): number
    sim.deploy("bell", string.format([[return {
        ring = function(self, event)
            %s
            world.write(event.args.id, { set = { last = event.args.number } })
            %s
            world.send(self.state.log, "note", event.args.number)
        end,
        note = function(self, event) self.state.notes ..= event.args; self.state.last = event.args end }]], look, record))
    sim.spawn("near:bell", { script = "bell", state = { log = "mid:log", rung = 0 } })
    sim.spawn("near:board", {})
    sim.spawn("mid:log", { script = "bell", state = { notes = "" } })
    for id, ms in { ["far:guest"] = 40, ["farther:guest"] = 60 } do
        sim.spawn(id, {})
        sim.slow(id, ms)
    end
    local began, pending = sim.now(), {}
    for number = 0, 9 do
        local args = { number = number, id = if number % 2 == 0 then "farther:guest" else "far:guest" }
        table.insert(pending, sim.start("near:bell", "ring", { args = args, avatar = `guest{number}` }))
    end
    for _, one in pending do
        sim.wait(one)
    end
    local took = sim.now() - began
    sim.advance(500)
    expect(sim.get("mid:log").state.notes, "0123456789")
    return took
end

for _, look in { "world.now()", 'world.read("near:board")' } do
    for _, record in { "", 'self.state.rung += 1; world.emit("rung")' } do
        test(`ten events that begin with {look} take one round trip, with "{record}" before the send`, function()
            local took = ring(look, record)
            assert(took < 120, `they took {took} ms`)
        end)
    end
end

test("a write stays behind the send of a handler whose record it overwrites", function()
    sim.slow("far:till", 100)
    sim.deploy("shop", [[return {
        close = function(self)
            world.now()
            world.write("far:till", { set = { counted = true } })
            self.state.is_open = false
            world.send("mid:sign", "show", false)
        end,
        open = function(self)
            world.write("mid:sign", { set = { is_open = true } })
            self.state.is_open = true
        end,
        show = function(self, event) self.state.is_open = event.args end }]])
    for _, id in { "near:shop", "mid:sign", "far:till" } do
        sim.spawn(id, { script = "shop" })
    end
    sim.start("near:shop", "close", { avatar = "ada" })
    sim.send("near:shop", "open", { avatar = "bo" })
    sim.advance(500)
    expect({ sim.get("near:shop").state.is_open, sim.get("mid:sign").state.is_open }, { true, true })
end)
