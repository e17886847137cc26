-- Two shops call each other, so one lets its rival in. It then looks at itself, by an id that its code does not show to be its own.

local SHOP = [[
local shop = {}
function shop.visit(self, event)
    %s
    world.call(event.args.there, "pay_out")
    world.read(event.args.buyer, { fresh = true })
    return { (world.count(event.args.here, "pearls")), %s }
end
function shop.pay_out()
    world.trade({ with = "far:buyer", give = { pearls = 1 } })
    world.write("far:buyer", { add = { told = 1 } })
    world.trade({ with = "far:buyer", give = { pearls = 1 } })
end
return shop
]]

local function visit_each_other(first: string, last: string, crash_ms: number?)
    local ids, pending = { "east:shop", "west:shop" }, {}
    sim.slow("far:buyer", 40)
    for _, id in ids do
        sim.slow(id, 20)
    end
    sim.deploy("shop", string.format(SHOP, first, last))
    sim.spawn("far:buyer")
    for _, id in ids do
        sim.spawn(id, { script = "shop", state = { visits = 0 }, items = { pearls = 5 } })
    end
    for index, id in ids do
        pending[index] = sim.start(id, "visit", { args = { here = id, there = ids[3 - index], buyer = "far:buyer" } })
    end
    if crash_ms then
        sim.advance(crash_ms)
        sim.crash(ids[1])
        sim.crash(ids[2])
    end
    for _, one in pending do
        local counts = sim.wait(one)
        expect(counts[2] or counts[1], counts[1])
    end
    expect(sim.get("far:buyer").items.pearls, 4)
end

test("a caller that had used nothing goes after the rival that it let in", function()
    visit_each_other("", '(world.count(event.args.here, "pearls"))')
end)

for ms = 100, 500, 50 do
    test(`it does so after a crash at {ms} ms`, function()
        visit_each_other("", "nil", ms)
    end)

    test(`a caller that had counted its visit does so after a crash at {ms} ms`, function()
        visit_each_other("self.state.visits += 1", "nil", ms)
    end)
end

test("so does a caller that had used nothing of what the rival used", function()
    visit_each_other("self.state.visits += 1", "nil")
end)
