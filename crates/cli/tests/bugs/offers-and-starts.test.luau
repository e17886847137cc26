-- A window's creator decides how long its `_upgrade` takes, and all of a game server's players share one client.

local WINDOW = "fair:window"
local OFFER: SimOffer = { give = { coins = 10 }, lasts_ms = 60000 }

local function begin_slow_upgrade()
    sim.deploy("window", "return { visit = function() end }")
    sim.spawn(WINDOW, { script = "window" })
    sim.spawn("ada", { items = { coins = 10 } })
    sim.send(WINDOW, "visit", { avatar = "ada", offer = OFFER })
    sim.deploy(
        "window",
        [[return {
            state_version = 2,
            _upgrade = function()
                world.sleep(3000, { hold = true })
                pcall(world.trade, { with = "ada", take = { coins = 10 } })
            end,
            visit = function() end,
        }]]
    )
    sim.start(WINDOW, "visit", { avatar = "bo", offer = OFFER })
    sim.advance(100)
end

test("a withdrawal passes the events that wait for an upgrade", function()
    begin_slow_upgrade()
    sim.start(WINDOW, "visit", { avatar = "ada" })
    expect(sim.withdraw(WINDOW, "ada"), true)
    sim.advance(4000)
    expect(sim.get("ada").items, { coins = 10 })
end)

test("a withdrawal stays behind its avatar's offer that waits for an upgrade", function()
    begin_slow_upgrade()
    expect(sim.withdraw(WINDOW, "bo"), true)
    sim.advance(4000)
    expect(sim.withdraw(WINDOW, "bo"), false)
end)
