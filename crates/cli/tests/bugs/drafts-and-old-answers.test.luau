-- A turn is paused at its end when something changes, and a rival then has it run again.

local function second_run(code: string, change: () -> ()): any
    sim.deploy("judge", string.format([[return {
        run = function(self, event)
            %s
            self.state.n += 1
            world.read("sky:witness", { fresh = true })
            return { first, second }
        end,
        tick = function(self) self.state.n += 1 end,
        look = function() world.count("sea:ada", "coins", { fresh = true }) end,
    }]], code))
    sim.spawn("near:judge", { script = "judge", state = { n = 0 } })
    sim.spawn("sea:ada", { state = { bid = 0 } })
    sim.spawn("sky:witness")
    sim.slow("sky:witness", 400)
    local pending = sim.start("near:judge", "run", { avatar = "sea:ada", offer = { give = { coins = 1 } } })
    sim.advance(100)
    change()
    sim.send("near:judge", "tick")
    return sim.wait(pending)
end

test("a trade is not refused for coins that the turn has just counted", function()
    local code = [[local first = world.count("sea:ada", "coins", { fresh = true })
        local second = pcall(world.trade, { with = "sea:ada", take = { coins = 1 } })]]
    expect(second_run(code, function()
        sim.write("sea:ada", { mint = { coins = 1 } })
        sim.send("near:judge", "look")
    end), { 1, true })
end)

test("a fresh read holds what was done before the time that the turn has just seen", function()
    local bid_at
    local seen = second_run('local first, second = world.now(), world.read("sea:ada", { fresh = true }).state.bid', function()
        sim.write("sea:ada", { set = { bid = 1 } })
        bid_at = sim.now()
    end)
    assert(seen[1] < bid_at or seen[2] == 1, "it missed the bid")
end)

test("but it does if the turn has looked at its own object in between", function()
    local bid_at
    local code = [[local first, _ = world.now(), self.state.n
        local second = world.read("sea:ada", { fresh = true }).state.bid]]
    local seen = second_run(code, function()
        sim.write("sea:ada", { set = { bid = 1 } })
        bid_at = sim.now()
    end)
    assert(seen[1] >= bid_at, "the time is older than the rival's change")
    expect(seen[2], 1)
end)

test("a second run's time is no older than its object's state", function()
    local changed_at
    local code = [[local first = world.now()
        world.read("sea:ada", { fresh = true })
        local second = self.state.n]]
    local seen = second_run(code, function()
        changed_at = sim.now()
    end)
    assert(seen[2] == 1 and seen[1] >= changed_at, "the time is older than the rival's change")
end)

test("the time after the last fresh read is the present", function()
    local changed_at
    local code = [[world.read("sea:ada", { fresh = true })
        local first, second = self.state.n, world.now()]]
    local seen = second_run(code, function()
        changed_at = sim.now()
    end)
    assert(seen[1] == 1 and seen[2] >= changed_at, "the time is older than the rival's change")
end)

test("a trade is not refused for coins that came before a change that the turn has seen", function()
    local code = [[local first = self.state.n
        local second = pcall(world.trade, { with = "sea:ada", take = { coins = 1 } })]]
    local seen = second_run(code, function()
        sim.write("sea:ada", { mint = { coins = 1 } })
    end)
    assert(seen[1] == 0 or seen[2], "it was refused")
end)

test("a fresh answer does not outlive a flag that has gone down and up again", function()
    sim.deploy("judge", [[return {
        run = function(self)
            local is_open, bid = self.state.is_open, world.read("sea:ada", { fresh = true }).state.bid
            local round = self.state.round
            world.read("sky:witness", { max_age_ms = 5000 })
            return { is_open, bid, round }
        end,
        flip = function(self) self.state.is_open = not self.state.is_open; self.state.round += 1 end,
    }]])
    sim.spawn("near:judge", { script = "judge", state = { is_open = true, round = 0 } })
    sim.spawn("sea:ada", { state = { bid = 0 } })
    sim.spawn("sky:witness")
    sim.slow("sky:witness", 400)
    local pending = sim.start("near:judge", "run")
    sim.advance(100)
    sim.send("near:judge", "flip")
    sim.write("sea:ada", { set = { bid = 1 } })
    sim.send("near:judge", "flip")
    expect(sim.wait(pending), { true, 1, 2 })
end)

test("nor a receipt from an object that may have changed the one that was read", function()
    sim.deploy("judge", [[return {
        run = function(self)
            local bid = world.read("sea:ada", { fresh = true }).state.bid
            world.read("sky:witness", { max_age_ms = 5000 })
            return { bid, self.state.has_raised }
        end,
        raise = function(self) world.call("far:agent", "bid"); self.state.has_raised = true end,
        bid = function() world.write("sea:ada", { set = { bid = 1 } }) end,
    }]])
    sim.spawn("near:judge", { script = "judge", state = { has_raised = false } })
    sim.spawn("far:agent", { script = "judge" })
    sim.spawn("sea:ada", { state = { bid = 0 } })
    sim.spawn("sky:witness")
    sim.slow("sky:witness", 400)
    local pending = sim.start("near:judge", "run")
    sim.advance(100)
    sim.send("near:judge", "raise")
    expect(sim.wait(pending), { 1, true })
end)
