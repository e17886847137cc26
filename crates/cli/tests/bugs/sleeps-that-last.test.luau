-- A rival's change during a sleep must not make what came before the sleep happen after it.
local function start(handlers: string, state: { [string]: any })
    sim.deploy("it", `return \{ {handlers} }`)
    sim.spawn("hall:it", { script = "it", state = state })
    local pending = sim.start("hall:it", "go")
    sim.advance(300)
    sim.send("hall:it", "rival")
    return pending
end

test("an auction does not sell if a bid came during its sleep", function()
    local going = start(
        [[rival = function(self) self.state.lot.bid = 20 end,
        go = function(self)
            local bid = self.state.lot.bid
            world.sleep(600)
            self.state.lot.calls += 1
            return self.state.lot.bid == bid
        end]],
        { lot = { bid = 10, calls = 0 } }
    )
    expect(sim.wait(going), false)
    expect(sim.get("hall:it").state.lot, { bid = 20, calls = 1 })
end)

test("a sleeper tells what it found before from what it finds after", function()
    local watching = start(
        [[rival = function(self) self.state.door.open = true end,
        go = function(self)
            local was_open = self.state.door.open
            world.sleep(600)
            self.state.door.looks += 1
            return not was_open and self.state.door.open
        end]],
        { door = { open = false, looks = 0 } }
    )
    expect(sim.wait(watching), true)
end)

test("a handler that every sleep outdates ends with an error", function()
    local doubling = start(
        [[rival = function() world.every(20, "_tick") end,
        _tick = function(self) self.state.n += 1 end,
        go = function(self)
            local n = self.state.n
            world.sleep(if n == 0 then 400 else 50, { hold = false })
            self.state.n = 2 * n
        end]],
        { n = 0 }
    )
    local _, problem = pcall(sim.wait, doubling)
    expect(problem.code, "conflict")
end)

test("a wait by the clock ends while its table keeps changing", function()
    local waiting = start(
        [[rival = function() world.every(300, "_tick") end,
        _tick = function(self) self.state.game.ticks += 1 end,
        go = function(self)
            local deadline = world.now() + 1000
            while self.state.game.players < 4 and world.now() < deadline do
                world.sleep(100)
            end
            self.state.game.phase = "playing"
        end]],
        { game = { players = 2, ticks = 0 } }
    )
    sim.advance(1500)
    expect(sim.get("hall:it").state.game.phase, "playing")
    sim.wait(waiting)
end)

test("a handler that starts again sleeps again", function()
    local timing = start(
        [[rival = function(self) self.state.ms += 1 end,
        go = function(self)
            local ms, began = self.state.ms, world.now()
            world.sleep(500, { hold = false })
            self.state.ms = ms + world.now() - began
        end]],
        { ms = 0 }
    )
    sim.wait(timing)
    assert(sim.get("hall:it").state.ms > 490, "the sleep took no time")
end)

for _, wait in
    {
        "world.sleep(2000 + 10 * self.state.trip.aboard)",
        "for _ = 1, 4 do world.sleep(500 + self.state.trip.aboard) end",
        "world.sleep(1000); world.sleep(1000 + 10 * self.state.trip.aboard)",
    }
do
    test(`a sleep whose length rivals keep changing ends: {wait}`, function()
        local leaving = start(
            string.format(
                [[rival = function() world.every(300, "_board") end,
                _board = function(self) self.state.trip.aboard += 1 end,
                go = function(self)
                    %s
                    self.state.trip.has_left = true
                end]],
                wait
            ),
            { trip = { aboard = 0 } }
        )
        sim.advance(1500)
        expect(sim.get("hall:it").state.trip.has_left, nil)
        sim.advance(3500)
        expect(sim.get("hall:it").state.trip.has_left, true)
        sim.wait(leaving)
    end)
end
