-- Shops call each other, and each call clashes with what the next shop does both before and after its own call.
-- Once all their first turns stand no order of whole handlers exists, so one call must fail, and none may be seen half done.

local GIFT, CALL_BACK = 'world.call("town:smith", "forge")', 'world.call("town:smith", "deliver")'

type Ring = { size: number?, gap_ms: number?, first: string?, last: string, second: string?, refusals: number? }

local function order_from_each_other(ring: Ring)
    local ids, pending = {}, {}
    for index = 1, ring.size or 2 do
        ids[index] = ({ "east:shop", "west:shop" })[index] or `side{index}:shop`
        sim.slow(ids[index], 20)
    end
    sim.deploy("shop", string.format([[return {
        order = function(self, event)
            self.state.orders += 1
            %s
            local seen = world.call(event.args.there, "audit")
            %s
            return seen
        end,
        order_and_record = function(self, event)
            self.state.orders += 1
            local seen = world.call(event.args.there, "audit")
            world.call("town:smith", "forge")
            self.state.last_seen = seen
            return seen
        end,
        audit = function(self)
            self.state.audits += 1
            world.write("town:smith", { add = { told = 1 } })
            return self.state.orders - world.count(self.id, "sword")
        end,
        forge = function(_, event) world.trade({ with = event.from, give = { sword = 1 } }) end,
        deliver = function(_, event) world.call(event.from, "cancel") end,
        cancel = function(self) self.state.orders -= 1 end }]], ring.first or "", ring.last))
    sim.spawn("town:smith", { script = "shop", items = { sword = #ids } })
    for _, id in ids do
        sim.spawn(id, { script = "shop", state = { orders = 0, audits = 0 } })
    end
    for index, id in ids do
        local name = if index == 2 and ring.second then ring.second else "order"
        pending[index] = sim.start(id, name, { args = { there = ids[index % #ids + 1] } })
        sim.advance(ring.gap_ms or 0)
    end
    local began, seen = sim.now(), {}
    for _, one in pending do
        local worked, got = pcall(sim.wait, one)
        assert(worked or got.code == "conflict", got)
        if worked then
            table.insert(seen, got)
        end
    end
    assert(sim.now() - began < 1500, "a call waited for its timeout")
    -- An order whose call was refused has ended with no sword.
    local refusals = ring.refusals or 0
    expect(#seen, #ids - refusals)
    expect(seen, table.create(#seen, refusals))
end

for _, size in { 2, 3 } do
    for _, gap_ms in { 0, 10, 30, 60 } do
        test(`no audit sees an order without its sword, in a ring of {size} that begin {gap_ms} ms apart`, function()
            order_from_each_other({ size = size, gap_ms = gap_ms, last = GIFT })
        end)

        test(`no call back is refused after its caller's effect, in a ring of {size} that begin {gap_ms} ms apart`, function()
            order_from_each_other({ size = size, gap_ms = gap_ms, last = CALL_BACK })
        end)
    end
end

test("two purses that pay each other at once are both thanked", function()
    local ids, pending = { "east:purse", "west:purse" }, {}
    for _, id in ids do
        sim.slow(id, 20)
    end
    sim.deploy("purse", [[return {
        give = function(self, event) self.state.gold -= 10; world.call(event.args, "receive") end,
        receive = function(self, event) self.state.gold += 10; world.call(event.from, "thanks") end,
        thanks = function(self) self.state.gold += 1 end }]])
    for _, id in ids do
        sim.spawn(id, { script = "purse", state = { gold = 100 } })
    end
    for index, id in ids do
        pending[index] = sim.start(id, "give", { args = ids[3 - index] })
    end
    for _, one in pending do
        sim.wait(one)
    end
    expect({ sim.get(ids[1]).state.gold, sim.get(ids[2]).state.gold }, { 101, 101 })
end)

local WRITE = 'world.write("town:smith", { add = { told = 1 } })'

for name, last in { gift = GIFT, ["call back"] = CALL_BACK } do
    test(`in a circle of later calls, one is refused and the other gets its {name}`, function()
        order_from_each_other({ first = WRITE, last = last, refusals = 1 })
        for _, id in { "east:shop", "west:shop" } do
            local shop = sim.get(id)
            expect(shop.state.orders - (shop.items.sword or 0), shop.state.audits)
        end
    end)
end

test("no sword is missed if the later caller has work left", function()
    order_from_each_other({ gap_ms = 20, second = "order_and_record", last = GIFT })
end)

-- Gives the errors of two halls that call each other after a write, and their seats in the end.
local function book_each_other(gap_ms: number): ({ string }, { number })
    local ids, pending, failures, seats = { "east:hall", "west:hall" }, {}, {}, {}
    sim.deploy("hall", [[return {
        book = function(self, event)
            self.state.seats += 1
            world.write(event.args, { add = { told = 1 } })
            world.call(event.args, "swap")
        end,
        swap = function(self, event) self.state.seats += 1; world.call(event.from, "confirm") end,
        confirm = function(self) self.state.seats *= 2 end }]])
    for _, id in ids do
        sim.slow(id, 20)
        sim.spawn(id, { script = "hall", state = { seats = 0 } })
    end
    for index, id in ids do
        pending[index] = sim.start(id, "book", { args = ids[3 - index] })
        sim.advance(gap_ms)
    end
    for _, one in pending do
        local worked, failure = pcall(sim.wait, one)
        table.insert(failures, if worked then "none" else failure.code)
    end
    for index, id in ids do
        seats[index] = sim.get(id).state.seats
    end
    table.sort(failures)
    return failures, seats
end

for gap_ms = 0, 7 do
    test(`of two later calls {gap_ms} ms apart, one is refused before it begins, and no call back is`, function()
        -- One hall has booked and been confirmed, and the other has booked and swapped.
        expect({ book_each_other(gap_ms) }, { { "conflict", "none" }, { 2, 2 } })
    end)
end
