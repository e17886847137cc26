-- A bid checks the time, and waits. Meanwhile a timer closes the auction.

local CHECK = 'if world.now() >= self.state.ends then return "closed" end'
local COUNT = 'world.count("near:bank", "coins", { fresh = true })'
local PAY = "world.trade({ with = event.avatar, take = { coins = 10 } })"
local RECORD = 'self.state.winner = self.state.leader or "no one"'

local function bid(code: string, close: string): string
    sim.deploy("auction", string.format([[return {
        open = function(self) self.state.ends = world.now() + 200; world.after(202, "_close") end,
        bid = function(self, event) %s; self.state.leader = event.avatar; return "leading" end,
        _close = function(self) %s end,
    }]], code, close))
    sim.spawn("near:auction", { script = "auction" })
    sim.spawn("near:bank")
    sim.spawn("sea:ada", { items = { coins = 10 } })
    sim.slow("sea:ada", 400)
    sim.send("near:auction", "open")
    local answer = sim.send("near:auction", "bid", { avatar = "sea:ada", offer = { give = { coins = 10 } } })
    sim.advance(1000)
    return answer
end

local function bid_late(code: string, close: string)
    assert(bid(code, close) == "closed", "the bid passed the close")
    expect(sim.get("sea:ada").items.coins, 10)
end

test("a bid that waits for its trade does not pass the close", function()
    bid_late(`{CHECK}; {PAY}`, RECORD)
end)

test("nor a close that only emits", function()
    bid_late(`{CHECK}; {PAY}`, 'world.emit("won", self.state.leader)')
end)

test("nor does one that waits for a replica", function()
    bid_late(`{CHECK}; world.read(event.avatar, \{ max_age_ms = 2000 })`, RECORD)
end)

test("nor one whose fresh read comes before the check", function()
    bid_late(`{COUNT}; {CHECK}; {PAY}`, RECORD)
end)

test("nor one whose fresh read comes after it", function()
    bid_late(`{CHECK}; {COUNT}; {PAY}`, RECORD)
end)

test("the close waits for a bid that has had an effect, and counts it", function()
    expect(bid(`{CHECK}; world.write(event.avatar, \{ add = \{ bids = 1 } })`, RECORD), "leading")
    expect(sim.get("near:auction").state.winner, "sea:ada")
end)

test("a turn does not run again for a time that its fresh read would be older than", function()
    sim.deploy("judge", [[return {
        run = function()
            local at, bid = world.now(), world.read("sea:ada", { fresh = true }).state.bid
            world.now()
            world.read("sky:witness", { max_age_ms = 2000 })
            return { at, bid }
        end,
        tick = function(self) self.state.ticked = true end,
    }]])
    sim.spawn("near:judge", { script = "judge" })
    sim.spawn("sea:ada", { state = { bid = 0 } })
    sim.spawn("sky:witness")
    sim.slow("sky:witness", 400)
    local pending = sim.start("near:judge", "run")
    sim.advance(100)
    sim.write("sea:ada", { set = { bid = 1 } })
    local bid_at = sim.now()
    sim.send("near:judge", "tick")
    local seen = sim.wait(pending)
    assert(seen[1] < bid_at or seen[2] == 1, "it missed the bid")
end)
