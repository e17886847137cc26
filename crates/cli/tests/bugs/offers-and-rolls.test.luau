-- An offer with `want` pays for no roll that another object has drawn, so it cannot pay only for the winning ones.

local function pull(prize, want, meanwhile)
    sim.deploy("gacha", string.format([[return {
        relay = function() return world.call("hq:helper", "roll") end,
        raise = function() error({ code = "exists", message = if math.random(3) == 1 then "dragon" else "pebble" }) end,
        note = function(self) self.state.calls = world.now(); world.sleep(70); return self:raise() end,
        relay_error = function() world.call("hq:relay2", "raise") end,
        unsaved = function(self) if math.random(3) == 1 then self.state.a, self.state.b = string.rep("x", 40000), string.rep("y", 40000) else world.sleep(1) end end,
        spin = function() local wins = math.random(3) == 1; while wins do end error("lost") end,
        dawdle = function() if math.random(3) == 1 then world.sleep(400) end end,
        slow = function(self, event) world.sleep(300); return if event.args and math.random(3) > 1 then "pebble" else "dragon" end,
        sulk = function(self, event) if event.args and math.random(3) == 1 then world.sleep(300); error({ code = "overloaded", message = "" }) end end,
        sulk_until = function(self, event) self:sulk({ args = world.now() < event.args }) end,
        nap_until = function(self, event) if world.now() < event.args and math.random(3) == 1 then world.sleep(20000) end end,
        refuse = function() error({ code = "denied", message = "dragon" }) end,
        pull = function(self, event)
            local prize = %s
            world.sleep(100)
            world.trade({ with = event.avatar, take = { coins = 10 }, give = { [prize] = 1 } })
        end }]], prize))
    sim.spawn("hq:helper", { script = "rivals-helper" })
    sim.spawn("hq:relay", { script = "gacha" })
    sim.spawn("hq:relay2", { script = "gacha" })
    sim.spawn("fair:gacha", { script = "gacha", items = { dragon = 50, pebble = 100 } })
    sim.spawn("ada", { items = { coins = 30 } })
    for round = 1, 40 do
        local pending = sim.start("fair:gacha", "pull", { avatar = "ada", offer = { give = { coins = 10 }, want = want } })
        if meanwhile then
            meanwhile()
        elseif round % 4 == 0 then
            sim.advance(50)
            sim.crash("fair:gacha")
        end
        pcall(sim.wait, pending)
    end
    return sim.get("ada").items
end

--- Tries a call that times out again, as the manual says.
local function retried(second_key, draws)
    return string.format([[(function(key)
        assert(not pcall(world.call, "hq:relay", "slow", %s, { key = key, timeout_ms = 100 }))
        return world.call("hq:relay", "slow", %s, { key = %s })
    end)(`{world.now()}`)]], tostring(draws), tostring(draws), second_key)
end

for name, prize in {
    ["one whose second try brings its roll"] = retried("key", true),
    ["one that is not tried again under its key"] = retried("key .. 'b'", false),
    ["one that leaves its key free for another request"] = [[(function(key)
        local ok, failure = pcall(world.call, "hq:relay", "sulk", true, { key = key, timeout_ms = 100 })
        if ok or failure.message:find("before it could be made") then return "pebble" end
        world.sleep(400)
        world.call("hq:relay", "sulk", false, { key = key })
        return "dragon"
    end)(`{world.now()}`)]],
    ["its callee"] = 'world.call("hq:helper", "roll")',
    ["its callee's callee"] = 'world.call("hq:relay", "relay")',
    ["a keyed call"] = 'world.call("hq:helper", "roll", nil, { key = `{world.now()}` })',
    ["a callee that raises its roll"] = 'select(2, pcall(world.call, "hq:relay", "raise")).message',
    ["one that raises it after an effect"] = 'select(2, pcall(world.call, "hq:relay", "note")).message',
    ["one whose error is passed on"] = 'select(2, pcall(world.call, "hq:relay", "relay_error")).message',
    ["one whose error a key keeps"] = [[(function(key)
        pcall(world.call, "hq:relay", "raise", nil, { key = key })
        return select(2, pcall(world.call, "hq:relay", "raise", nil, { key = key })).message
    end)(`{world.now()}`)]],
    ["one whose turn cannot be saved"] = 'if pcall(world.call, "hq:relay", "unsaved") then "pebble" else "dragon"',
    ["one that runs out of time"] = 'if select(2, pcall(world.call, "hq:relay", "spin")).code == "limit" then "dragon" else "pebble"',
    ["one that answers too late"] = 'if pcall(world.call, "hq:relay", "dawdle", nil, { timeout_ms = 200 }) then "pebble" else "dragon"',
} do
    test(`no dragon is sold under an offer that wants one, if {name} draws`, function()
        expect(pull(prize, { dragon = 1 }), { coins = 30 })
    end)
end

--- The callee goes by the time, so the same call draws only in its first try.
local function tried_twice(handler, gap_ms)
    return string.format([[(function(key, ends)
        local ok, failure = pcall(world.call, "hq:relay", "%s", ends, { key = key, timeout_ms = 100 })
        if ok or failure.message:find("before it could be made") then return "pebble" end
        world.sleep(%d)
        world.call("hq:relay", "%s", ends, { key = key })
        return "dragon"
    end)(`{world.now()}`, world.now() + 300)]], handler, gap_ms, handler)
end

test("nor if the callee draws in a first try that frees its key, and not in the same call's second", function()
    expect(pull(tried_twice("sulk_until", 400), { dragon = 1 }), { coins = 30 })
end)

test("nor if a failover drops that first try", function()
    local items = pull(tried_twice("nap_until", 2000), { dragon = 1 }, function()
        sim.advance(400)
        sim.crash("hq:relay")
        sim.advance(10000)
    end)
    expect(items, { coins = 30 })
end)

test("an offer with only `give` pays for each roll", function()
    local items = pull('world.call("hq:helper", "roll")', nil)
    expect((items.dragon or 0) + (items.pebble or 0), 3)
end)

test("a callee that draws nothing leaves the offer good", function()
    expect(pull('world.call("hq:helper", "price") and "dragon"', { dragon = 1 }), { dragon = 3 })
end)

test("so does one that raises an error and draws nothing", function()
    expect(pull('select(2, pcall(world.call, "hq:relay", "refuse")).message', { dragon = 1 }), { dragon = 3 })
end)

test("and one that timed out, once a second try under its key has its result", function()
    expect(pull(retried("key", false), { dragon = 1 }), { dragon = 3 })
end)

test("the error of a callee that has drawn keeps its words", function()
    local items = pull('select(2, pcall(world.call, "hq:relay", "note")).message', nil)
    expect((items.dragon or 0) + (items.pebble or 0), 3)
end)
