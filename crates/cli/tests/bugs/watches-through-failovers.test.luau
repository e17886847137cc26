-- Bugs 29 and 33: a watch neither repeats itself nor falls silent when an owner changes.

local JUDGE = [[
    local judge = {}
    function judge.follow() world.watch("track:race", "_changed") end
    function judge._changed(self, event)
        if event.view.state.winner then
            BEFORE
            world.trade({ with = event.view.state.winner, give = { coins = 10 } })
            AFTER
        end
    end
    function judge.await_cue() world.after(0, "_await") end
    function judge._await() world.call("track:race", "cue", nil, { timeout_ms = 60000, hold = false }) end
    function judge.cue() world.sleep(50000) end
    MORE
    return judge
]]

local function setup(parts: { [string]: string })
    local source = string.gsub(JUDGE, "%u%u%u%u+", function(name)
        return parts[name] or ""
    end)
    sim.deploy("judge", source)
    sim.spawn("ada")
    sim.spawn("track:race", { script = "judge" })
    sim.spawn("stand:judge", { script = "judge", items = { coins = 100 } })
    sim.send("stand:judge", "follow")
end

local function win()
    sim.write("track:race", { set = { winner = "ada" }, add = { laps = 1 } })
end

local function coins_after(ms: number): number?
    sim.advance(ms)
    return sim.get("ada").items.coins
end

for name, parts in { plain = {}, ["sleeps first"] = { BEFORE = "world.sleep(40)" }, ["sleeps after"] = { AFTER = "world.sleep(40)" } } do
    for _, after_ms in { 0, 2, 5, 20, 2000 } do
        test(`a handler that {name} pays once for each change, with a crash after {after_ms} ms`, function()
            setup(parts)
            for round = 1, 2 do
                win()
                sim.advance(after_ms)
                sim.crash("stand:judge")
                expect(coins_after(5000), 10 * round)
            end
        end)
    end
end

test("an outage repeats no view for a script that was not told of it", function()
    setup({})
    win()
    expect(coins_after(1000), 10)
    sim.cut("track:race")
    sim.advance(3000)
    sim.heal()
    expect(coins_after(3000), 10)
end)

test("a watch that is set again gets the current view again, and only once", function()
    setup({})
    win()
    expect(coins_after(1000), 10)
    sim.send("stand:judge", "follow")
    sim.crash("stand:judge")
    expect(coins_after(5000), 20)
end)

test("the news that an object is gone comes once", function()
    setup({
        MORE = [[
            function judge.scrap() world.destroy() end
            function judge._watch_lost(_, event)
                if event.args.code == "not_found" then world.trade({ with = "ada", give = { coins = 1 } }) end
            end
        ]],
    })
    sim.send("track:race", "scrap")
    expect(coins_after(1000), 1)
    sim.crash("stand:judge")
    expect(coins_after(5000), 1)
end)

test("a watch goes on after a failover, though its object has a slow call open to the watched one", function()
    setup({})
    sim.send("stand:judge", "await_cue")
    sim.advance(1000)
    sim.crash("stand:judge")
    sim.advance(5000)
    win()
    expect(coins_after(250), 10)
end)

test("a new watch begins, though an event's slow last call is open to the watched object", function()
    setup({
        MORE = [[
            function judge.drop() world.unwatch("track:race") end
            function judge.ask() world.call("track:race", "cue", nil, { timeout_ms = 60000, hold = false }) end
        ]],
    })
    sim.send("stand:judge", "drop")
    sim.start("stand:judge", "ask")
    win()
    sim.send("stand:judge", "follow")
    expect(coins_after(1500), 10)
end)
