-- Two shops call each other, and each call clashes with what the other shop does both before and after its own call.
-- No order of whole handlers exists, so either a call fails or one handler is seen half done.

local known_bug = require("./known_bug")

local function order_from_each_other(last: string): { any }
    local ids, pending = { "east:shop", "west:shop" }, {}
    for _, id in ids do
        sim.slow(id, 20)
    end
    sim.deploy("shop", string.format([[return {
        order = function(self, event)
            self.state.orders += 1
            local seen = world.call(event.args.there, "audit")
            %s
            return seen
        end,
        audit = function(self)
            self.state.audits += 1
            world.write("town:smith", { add = { told = 1 } })
            return self.state.orders - world.count(self.id, "sword")
        end,
        forge = function(_, event) world.trade({ with = event.from, give = { sword = 1 } }) end,
        deliver = function(_, event) world.call(event.from, "cancel") end,
        cancel = function(self) self.state.orders -= 1 end }]], last))
    sim.spawn("town:smith", { script = "shop", items = { sword = 2 } })
    for _, id in ids do
        sim.spawn(id, { script = "shop", state = { orders = 0, audits = 0 } })
    end
    for index, id in ids do
        pending[index] = sim.start(id, "order", { args = { there = ids[3 - index] } })
    end
    return { sim.wait(pending[1]), sim.wait(pending[2]) }
end

test("no audit sees an order without its sword", known_bug(140, "saw an order alone", function()
    local seen = order_from_each_other('world.call("town:smith", "forge")')
    assert(seen[1] == 0 and seen[2] == 0, "an audit saw an order alone")
end))

test("no call back is refused after its caller's effect", known_bug(173, "had let a rival in", function()
    order_from_each_other('world.call("town:smith", "deliver")')
end))
