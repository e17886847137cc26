-- A rival's change during a sleep must not make what came before the sleep happen after it.
local known_bug = require("./known_bug")

local function start(handlers: string, state: { [string]: any })
    sim.deploy("it", `return \{ {handlers} }`)
    sim.spawn("hall:it", { script = "it", state = state })
    local pending = sim.start("hall:it", "go")
    sim.advance(300)
    sim.send("hall:it", "rival")
    return pending
end

test("an auction sells only after a whole sleep with no bid", function()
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
    local bid_at = sim.now()
    expect(sim.wait(going), true)
    assert(sim.now() - bid_at >= 600, "it sold too soon")
end)

test("a wait by the clock ends while its table keeps changing", known_bug(1218, 'expected "playing"', function()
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
end))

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
