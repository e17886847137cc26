-- Two shops call each other, so one lets the other's call in. That must not let in the shop's other rivals.

local SHOP = [[
local shop = {}
function shop.order(self, event)
    %s
end
function shop.visit(self)
    self.state.visits += 1
    world.write("town:smith", { add = { told = 1 } })
    self.state.visits += 1
end
function shop.rival(self, event)
    %s
end
function shop.forge(_, event) world.trade({ with = event.from, give = { sword = 1 } }) end
function shop.confirm(_, event) return world.call(event.from, "done") end
function shop.done(self) self.state.done += 1 end
return shop
]]

local VISIT = 'world.call(event.args.there, "visit")\n'
local ORDER = `self.state.orders += 1; {VISIT}`
local FORGE = 'world.call("town:smith", "forge")\n'
local AUDIT = 'return self.state.orders == world.count(self.id, "sword")'

-- Each rival returns whether what it saw is what it would see before or after a whole order.
local RACES = {
    { name = "a gift", order = ORDER .. FORGE, rival = AUDIT },
    { name = "a gift, and a rival that waits", order = ORDER .. FORGE, rival = `world.call("town:smith", "done"); {AUDIT}` },
    { name = "a gift, and a rival that locks", order = ORDER .. FORGE, rival = `world.lock("till"); {AUDIT}` },
    {
        name = "a call back",
        order = ORDER .. 'world.call("town:smith", "confirm")',
        rival = "return self.state.orders == self.state.done",
    },
    {
        name = "a view by an id from outside",
        order = ORDER .. 'world.read("town:smith", { fresh = true }); assert(world.read(event.args.here).state.orders == 1)',
        rival = "self.state.orders *= 2; return true",
    },
    {
        name = "two gifts to a shop that has used nothing",
        order = VISIT .. FORGE .. FORGE,
        rival = 'return world.count(self.id, "sword") ~= 1',
    },
}

for _, race in RACES do
    for _, crash_ms in { false, 150, 300 } do
        test(`no rival comes between an order and {race.name}, crash at {crash_ms}`, function()
            local ids, orders, rivals = { "east:shop", "west:shop" }, {}, {}
            for _, id in { "town:smith", table.unpack(ids) } do
                sim.slow(id, 20)
            end
            sim.deploy("shop", string.format(SHOP, race.order, race.rival))
            sim.spawn("town:smith", { script = "shop", state = { done = 0 }, items = { sword = 9 } })
            for _, id in ids do
                sim.spawn(id, { script = "shop", state = { orders = 0, visits = 0, done = 0 } })
            end
            for index, id in ids do
                orders[index] = sim.start(id, "order", { args = { here = id, there = ids[3 - index] } })
            end
            for ms = 50, 600, 50 do
                sim.advance(50)
                for _, id in ids do
                    if ms == crash_ms then
                        sim.crash(id)
                    end
                    table.insert(rivals, sim.start(id, "rival"))
                end
            end
            for _, one in orders do
                sim.wait(one)
            end
            for _, one in rivals do
                expect(sim.wait(one), true)
            end
        end)
    end
end
