-- Plain handlers that clash only after their calls wait side by side, and record in the order in which they called.

local JUDGE = [[return {
    judge = function(self, event)
        local rules = world.read("hall:rules").state
        local score = world.call(event.args, "perform")
        table.insert(self.state.scores, score * rules.round)
        return rules.stage
    end,
    close = function(self, event)
        world.write(event.args, { add = { round = 1 } })
        self.state.is_open = false
        world.send("near:sign", "show", "closed")
    end,
    open = function(self)
        world.write("near:sign", { set = { text = "open" } })
        self.state.is_open = true
    end }]]
local ACT = [[return {
    perform = function(self) self.state.shows += 1; return self.state.score end,
    show = function(self, event) self.state.text = event.args end }]]

local function set_up()
    sim.deploy("judge", JUDGE)
    sim.deploy("act", ACT)
    sim.spawn("hall:rules", { state = { round = 1, stage = vector.create(1, 2, 3) } })
    sim.spawn("hall:judge", { script = "judge", state = { scores = {} } })
    for score, id in { "far:act", "near:act", "near:sign" } do
        sim.spawn(id, { script = "act", state = { round = 1, shows = 0, score = score } })
        sim.send("hall:judge", "judge", { args = id })
    end
    sim.write("hall:judge", { set = { scores = {} } })
    sim.slow("far:act", 60)
end

for _, crashes in { false, true } do
    test(`a quick act is called beside a slow one and recorded after it{if crashes then ", across a crash" else ""}`, function()
        set_up()
        local slow = sim.start("hall:judge", "judge", { avatar = "ada", args = "far:act" })
        sim.advance(5)
        local quick = sim.start("hall:judge", "judge", { avatar = "bo", args = "near:act" })
        sim.advance(30)
        expect(sim.get("near:act").state.shows, 2)
        expect(sim.get("hall:judge").state.scores, {})
        if crashes then
            sim.crash("hall:judge")
        end
        sim.wait(slow)
        sim.wait(quick)
        expect(sim.get("hall:judge").state.scores, { 1, 2 })
    end)
end

test("a write does not pass the send of a handler that counts as earlier", function()
    set_up()
    local close = sim.start("hall:judge", "close", { avatar = "ada", args = "far:act" })
    sim.send("hall:judge", "open", { avatar = "bo" })
    sim.wait(close)
    sim.advance(100)
    expect({ sim.get("hall:judge").state.is_open, sim.get("near:sign").state.text }, { true, "open" })
end)

test("a holder waits for a sharer that has read only its version", function()
    set_up()
    sim.deploy("stamp", [[return {
        stamp = function(self)
            world.write("near:act", { set = { seen = self.version } })
            self.state.n += 1
        end,
        double = function(self)
            local n = self.state.n
            for _ = 1, 2 do world.write("far:act", { add = { round = 1 } }) end
            self.state.n = 2 * n
        end }]])
    sim.spawn("hall:stamp", { script = "stamp", state = { n = 1 } })
    sim.slow("near:act", 20)
    local stamp = sim.start("hall:stamp", "stamp", { avatar = "ada" })
    sim.advance(5)
    sim.send("hall:stamp", "double", { avatar = "bo" })
    sim.wait(stamp)
    expect(sim.get("hall:stamp").state.n, 4)
end)
