-- An offer with `want` pays for no roll that another object has drawn, so it cannot pay only for the winning ones.

local known_bug = require("./known_bug")

local function pull(prize, want)
    sim.deploy("gacha", string.format([[return {
        relay = function() return world.call("hq:helper", "roll") end,
        raise = function() error({ code = "exists", message = if math.random(3) == 1 then "dragon" else "pebble" }) end,
        pull = function(self, event)
            local prize = %s
            world.sleep(100)
            world.trade({ with = event.avatar, take = { coins = 10 }, give = { [prize] = 1 } })
        end }]], prize))
    sim.spawn("hq:helper", { script = "rivals-helper" })
    sim.spawn("hq:relay", { script = "gacha" })
    sim.spawn("fair:gacha", { script = "gacha", items = { dragon = 50, pebble = 100 } })
    sim.spawn("ada", { items = { coins = 30 } })
    for round = 1, 40 do
        local pending = sim.start("fair:gacha", "pull", { avatar = "ada", offer = { give = { coins = 10 }, want = want } })
        if round % 4 == 0 then
            sim.advance(50)
            sim.crash("fair:gacha")
        end
        pcall(sim.wait, pending)
    end
    return sim.get("ada").items
end

for name, prize in {
    ["its callee"] = 'world.call("hq:helper", "roll")',
    ["its callee's callee"] = 'world.call("hq:relay", "relay")',
    ["a keyed call"] = 'world.call("hq:helper", "roll", nil, { key = `{world.now()}` })',
} do
    test(`no dragon is sold under an offer that wants one, if {name} draws`, function()
        expect(pull(prize, { dragon = 1 }), { coins = 30 })
    end)
end

test("an offer with only `give` pays for each roll", function()
    local items = pull('world.call("hq:helper", "roll")', nil)
    expect((items.dragon or 0) + (items.pebble or 0), 3)
end)

test("a callee that draws nothing leaves the offer good", function()
    expect(pull('world.call("hq:helper", "price") and "dragon"', { dragon = 1 }), { dragon = 3 })
end)

test("no dragon is sold under an offer that wants one, if the callee raises its roll", known_bug(36, "expected 0, got 3", function()
    expect(pull('select(2, pcall(world.call, "hq:relay", "raise")).message', { dragon = 1 }).dragon or 0, 0)
end))
