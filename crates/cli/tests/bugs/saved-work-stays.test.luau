-- A saved timer, kept emit or failure runs, stays listed or is cancelled. None just vanishes.

test("an emit whose name starts with `_` reaches the feed and its avatar", function()
    sim.deploy("shop", [[return { sell = function() world.emit("_sale", 5, { keep = true, to = "ada" }) end }]])
    sim.spawn("fair:shop", { script = "shop" })
    sim.spawn("ada")
    sim.place("ada", "fair")
    sim.send("fair:shop", "sell")
    sim.advance(500)
    expect(#sim.feed(), 1)
    expect(sim.emits_to("ada"), { { id = "fair:shop", name = "_sale", data = 5 } })
end)

local function owe_wages()
    sim.deploy("office", [[return {
        hire = function(self, event) world.after(event.args.ms or 0, "_wage", event.args.coins, { id = "ada" }) end,
        employ = function() world.every(1000, "_wage", 1000, { id = "ada" }) end,
        _wage = function(self, event)
            world.trade({ with = "ada", give = { coins = event.args } })
            if self.state.renews then
                world.after(86400000, "_wage", event.args, { id = "ada" })
            end
        end,
    }]])
    sim.spawn("ada")
    sim.spawn("mill:office", { script = "office" })
    for _, coins in { 10, 20 } do
        sim.send("mill:office", "hire", { args = { coins = coins } })
        sim.advance(200)
    end
    sim.write("mill:office", { mint = { coins = 100 } })
end

test("wages that are retried by hand are all paid, though the first sets its timer again", function()
    owe_wages()
    sim.write("mill:office", { set = { renews = true } })
    expect(sim.retry_failed("mill:office"), 2)
    sim.advance(1000)
    expect(sim.get("ada").items.coins, 30)
end)

test("or though an event sets it during their trades", function()
    owe_wages()
    sim.slow("ada", 300)
    sim.retry_failed("mill:office")
    sim.send("mill:office", "hire", { args = { coins = 1, ms = 86400000 } })
    sim.advance(3000)
    expect(sim.get("ada").items.coins, 30)
end)

test("or though a repeating timer of that name has failed since", function()
    owe_wages()
    sim.send("mill:office", "employ")
    sim.advance(3500)
    expect(sim.retry_failed("mill:office"), 3)
    sim.advance(1000)
    expect(sim.get("ada").items.coins, 30)
end)

test("those that meet an outage go back on the list", function()
    owe_wages()
    sim.cut("ada")
    sim.retry_failed("mill:office")
    sim.advance(6000)
    sim.send("mill:office", "hire", { args = { coins = 1, ms = 86400000 } })
    expect(#sim.failed("mill:office"), 2)
end)

test("a tick that ended half-way stays listed beside later ones that did nothing", function()
    sim.deploy("till", [[return {
        _init = function() world.every(1000, "_share") end,
        _share = function()
            world.trade({ with = "ada", give = { coins = 10 } })
            world.trade({ with = "bo", give = { coins = 10 } })
        end,
    }]])
    sim.spawn("ada")
    sim.spawn("bo")
    sim.spawn("fair:till", { script = "till", items = { coins = 10 } })
    sim.advance(5500)
    local failed = sim.failed("fair:till")
    expect(#failed, 2)
    expect({ failed[1].had_effect, failed[2].had_effect, failed[2].tries }, { true, false, 4 })
end)

test("an event's only write lands though it has timed out, since no list shows it", function()
    sim.deploy("turnstile", [[return { pass = function()
        return world.write("far:counter", { add = { visits = 1 } }, { timeout_ms = 60 })
    end }]])
    sim.spawn("gate:turnstile", { script = "turnstile" })
    sim.spawn("far:counter")
    sim.cut("far:counter")
    expect(expect_error("timeout", sim.send, "gate:turnstile", "pass").had_effect, true)
    sim.crash("far:counter")
    sim.heal()
    sim.advance(10000)
    expect(sim.get("far:counter").state.visits, 1)
end)

test("a failed run of a watch that has ended is not counted as retried", function()
    sim.deploy("lamp", [[return {
        follow = function() world.watch("ada", "_moved") end,
        stop = function() world.unwatch("ada") end,
        _moved = function() error("broken") end,
    }]])
    sim.spawn("ada")
    sim.spawn("hall:lamp", { script = "lamp" })
    sim.send("hall:lamp", "follow")
    sim.advance(500)
    sim.send("hall:lamp", "stop")
    expect(sim.retry_failed("hall:lamp"), 0)
    expect_error("conflict", sim.retry_failed, "hall:lamp", sim.failed("hall:lamp")[1].number)
end)
