-- A guard that has no sword buys one by an offer. It is asked five times at once.

local SMITH = [[
local smith = {}
function smith.buy(self, event)
    world.trade({ with = event.from, take = { coins = 10 }, give = { sword = 1 } })
end
return smith
]]

local GUARD = [[
local guard = {}
function guard.arm(self)
    %s
    if world.count(self.id, "sword") > 0 then
        return "armed"
    end
    world.call("town:smith", "buy", nil, { offer = { give = { coins = 10 }, want = { sword = 1 } } })
    self.state.bought = (self.state.bought or 0) + 1
    return "bought"
end
return guard
]]

local function items_after_five(first_line)
    sim.deploy("smith", SMITH)
    sim.deploy("guard", string.format(GUARD, first_line))
    sim.spawn("town:smith", { script = "smith", items = { sword = 100 } })
    sim.spawn("gate:guard", { script = "guard", items = { coins = 100 } })
    local events = {}
    for index = 1, 5 do
        events[index] = sim.start("gate:guard", "arm")
    end
    for _, event in events do
        sim.wait(event)
    end
    return sim.get("gate:guard").items
end

test("the guard buys one sword", function()
    expect(items_after_five(""), { coins = 90, sword = 1 })
end)

test("control: with a lock", function()
    expect(items_after_five('world.lock("arms")'), { coins = 90, sword = 1 })
end)
