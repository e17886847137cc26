-- Objects 20 ms apart call each other at once, in ordinary ways. None may get `conflict`, or wait for a timeout.

local PAY, CALL = "self.state.gold -= 10", 'world.call(event.args, "receive")'
local GET = "self.state.gold += 10"
local RECORD = 'world.write("far:ledger", { add = { n = 1 } })'
local PATIENCE_MS = 1500

local function finish(pending: { any }): { any }
    local began, results = sim.now(), {}
    for at, one in pending do
        results[at] = sim.wait(one)
    end
    assert(sim.now() - began < PATIENCE_MS, `they took {sim.now() - began} ms`)
    return results
end

local function open_purses(size: number, give: string, receive: string): { string }
    sim.deploy("purse", string.format([[return {
        give = function(self, event) %s end,
        receive = function(self, event) %s end,
        thanks = function(self) self.state.thanked += 1 end }]], give, receive))
    sim.spawn("far:ledger", { state = { n = 0 } })
    local ids = {}
    for at = 1, size do
        ids[at] = `side{at}:purse`
        sim.spawn(ids[at], { script = "purse", state = { gold = 100, sent = 0, thanked = 0, list = {} } })
        sim.send(ids[at], "thanks")
        sim.slow(ids[at], 20)
    end
    return ids
end

local function expect_gold(ids: { string }, gold: number)
    for _, id in ids do
        expect(sim.get(id).state.gold, gold)
    end
end

-- What the caller does, what the callee does, and the gold that each has in the end.
local SHAPES: { [string]: { any } } = {
    ["pay and call"] = { `{PAY}; {CALL}`, GET },
    ["pay and write"] = { `{PAY}; world.write(event.args, \{ add = \{ gold = 10 } })`, GET },
    ["pay, write and count"] = { `{PAY}; world.write(event.args, \{ add = \{ gold = 10 } }); self.state.sent += 1`, GET },
    ["pay, call and emit"] = { `{PAY}; {CALL}; world.emit("gave")`, GET },
    ["pay, call and count"] = { `{PAY}; {CALL}; self.state.sent += 1`, GET },
    ["check, call and pay"] = { `assert(self.state.gold >= 10); {CALL}; {PAY}`, GET },
    ["count, and call in a pcall"] = { `self.state.sent += 1; assert(pcall(world.call, event.args, "receive"))`, GET, 110 },
    ["pay, call and return the balance"] = { `{PAY}; {CALL}; return self.state.gold`, GET },
    ["pay, call, and refund if that fails"] = {
        `{PAY}; local worked, failure = pcall(world.call, event.args, "receive"); if not worked then {GET}; error(failure) end`,
        GET,
    },
    ["pay, call and emit, and the callee emits"] = { `{PAY}; {CALL}; world.emit("gave")`, `{GET}; world.emit("got")` },
    ["pay, call and append to a list"] = { `{PAY}; {CALL}; table.insert(self.state.list, event.args)`, GET },
    ["pay, and call twice"] = { `{PAY}; {CALL}; {CALL}`, GET, 110 },
    ["pay and call one that writes"] = { `{PAY}; {CALL}`, `{GET}; {RECORD}` },
    ["pay and call one that calls back"] = { `{PAY}; {CALL}`, `{GET}; world.call(event.from, "thanks")` },
    ["pay and call one that reads its caller"] = { `{PAY}; {CALL}`, `world.read(event.from); {GET}` },
    ["count, and call one that only writes"] = { `self.state.sent += 1; {CALL}`, RECORD },
    ["count, and call one that reads the clock"] = {
        `self.state.sent += 1; local worked, failure = pcall(world.call, event.args, "receive"); assert(worked, failure)`,
        "self.state.at = world.now()",
    },
    ["sleep, pay, call and count"] = { `world.sleep(5); {PAY}; {CALL}; self.state.sent += 1`, GET },
    ["lock, pay and call"] = { `world.lock("gold"); {PAY}; {CALL}`, GET },
    ["pay, write to a ledger, and call"] = { `{PAY}; {RECORD}; {CALL}`, GET },
    ["pay, call with a key, and count"] = {
        `{PAY}; world.call(event.args, "receive", nil, \{ key = self.id .. self.state.sent }); self.state.sent += 1`,
        GET,
    },
}

for name, shape in SHAPES do
    for _, size in { 2, 3 } do
        for _, gap_ms in { 0, 15, 45 } do
            test(`a ring of {size} that begin {gap_ms} ms apart: {name}`, function()
                local ids, pending = open_purses(size, shape[1], shape[2]), {}
                for at, id in ids do
                    pending[at] = sim.start(id, "give", { args = ids[at % size + 1] })
                    sim.advance(gap_ms)
                end
                finish(pending)
                expect_gold(ids, shape[3] or 100)
            end)
        end
    end
end

-- The first round also learns that the callee is no leaf, so only the later ones begin with a call that holds.
for name, receive in { ["reads its caller"] = `world.read(event.from); {GET}`, ["writes"] = `{GET}; {RECORD}` } do
    test(`two purses that call one that {name}, and then pay, are served round after round`, function()
        local ids = open_purses(2, `{CALL}; {PAY}`, receive)
        for _ = 1, 4 do
            finish({ sim.start(ids[1], "give", { args = ids[2] }), sim.start(ids[2], "give", { args = ids[1] }) })
        end
        expect_gold(ids, 100)
    end)
end

local BUSY = `{PAY}; {CALL}; self.state.sent += 1`

test("two purses that are kept busy take turns, and leave no payment behind", function()
    local ids, pending = open_purses(2, `{BUSY}; return world.now()`, `{GET}; world.call(event.from, "thanks")`), {}
    for at = 1, 40 do
        pending[at] = sim.start(ids[at % 2 + 1], "give", { args = ids[2 - at % 2] })
        sim.advance(if at < 8 then 0 else 200)
    end
    local ended = {}
    for at, one in pending do
        ended[at] = sim.wait(one)
        assert(at <= 6 or ended[at] > ended[at - 6], `payment {at - 6} was left behind`)
    end
    expect_gold(ids, 100)
end)

for _, how in { 'world.after(0, "pay", event.args)', 'world.send(self.id, "pay", event.args)', 'world.send(event.args, "pay", self.id)' } do
    test(`two purses pay each other after {how}`, function()
        local ids = open_purses(2, "", "")
        sim.deploy("purse", `return \{ give = function(self, event) {how} end, receive = function(self) {GET} end, `
            .. `pay = function(self, event) {BUSY} end }`)
        sim.advance(1000)
        finish({ sim.start(ids[1], "give", { args = ids[2] }), sim.start(ids[2], "give", { args = ids[1] }) })
        sim.advance(PATIENCE_MS)
        expect_gold(ids, 100)
        expect({ sim.get(ids[1]).state.sent, sim.get(ids[2]).state.sent }, { 1, 1 })
    end)
end

for _, ms in { 5, 25, 45, 65, 85 } do
    test(`both are served if an owner crashes after {ms} ms`, function()
        local ids = open_purses(2, BUSY, GET)
        local pending = { sim.start(ids[1], "give", { args = ids[2] }), sim.start(ids[2], "give", { args = ids[1] }) }
        sim.advance(ms)
        sim.crash(ids[1])
        finish(pending)
        expect_gold(ids, 100)
    end)
end

test("a callee that knocks at one which waits for its caller sends its call, and that passes", function()
    sim.deploy("chain", [[return {
        go = function(self, event)
            self.state.n += 1
            world.call(event.args.id, event.args.name, event.args.next)
            self.state.n += 1
        end,
        write_and_go = function(self, event)
            self.state.n += 1
            world.write("far:ledger", { add = { n = 1 } })
            world.call(event.args, "count")
            self.state.n += 1
        end,
        count = function(self) self.state.n += 1 end,
        look = function() end }]])
    sim.spawn("far:ledger", { state = { n = 0 } })
    for _, id in { "first:link", "second:link", "third:link" } do
        sim.spawn(id, { script = "chain", state = { n = 0 } })
    end
    sim.slow("far:ledger", 100)
    local third = sim.start("third:link", "write_and_go", { args = "first:link" })
    sim.advance(250)
    local args = { id = "second:link", name = "go", next = { id = "third:link", name = "look" } }
    finish({ sim.start("first:link", "go", { args = args }), third })
    expect(sim.get("first:link").state.n, 3)
end)

local ROLLS = {
    ["in a loop"] = 'for _, id in event.args do world.call(id, "answer") end',
    ["at once"] = [[local asks = {}
        for at, id in event.args do asks[at] = function() world.call(id, "answer") end end
        world.all(asks)]],
}
local QUESTS = {
    ["last"] = 'self.state.quests += 1; world.call("town:hall", "credit")',
    ["and record that"] = 'self.state.quests += 1; self.state.last = world.call("town:hall", "credit")',
    ["after a write"] = `self.state.quests += 1; {RECORD}; world.call("town:hall", "credit"); self.state.quests += 0`,
}

for how, roll in ROLLS do
    for when, quest in QUESTS do
        for _, gap_ms in { 0, 30, 70 } do
            test(`members credit their hall {when}, {gap_ms} ms after it has begun to call the roll {how}`, function()
                sim.deploy("hall", string.format([[return {
                    roll = function(self, event) self.state.rolls += 1; %s end,
                    credit = function(self) self.state.credits += 1; return self.state.credits end,
                    quest = function(self) %s end,
                    answer = function(self) return self.state.name end }]], roll, quest))
                sim.spawn("far:ledger", { state = { n = 0 } })
                sim.spawn("town:hall", { script = "hall", state = { rolls = 0, credits = 0 } })
                local members = { "east:member", "west:member", "north:member" }
                for _, id in members do
                    sim.spawn(id, { script = "hall", state = { quests = 0, name = id } })
                    sim.slow(id, 20)
                end
                local pending = { sim.start("town:hall", "roll", { args = members }) }
                sim.advance(gap_ms)
                for _, id in members do
                    table.insert(pending, sim.start(id, "quest"))
                end
                finish(pending)
                expect(sim.get("town:hall").state, { rolls = 1, credits = 3 })
            end)
        end
    end
end

-- Each has posted a letter before, so neither can be undone, and no order of whole handlers serves both calls.
for _, size in { 2, 3 } do
    test(`in a ring of {size} later calls, one soon raises conflict and has done nothing`, function()
        local give = `{PAY}; {RECORD}; local worked, failure = pcall(world.call, event.args, "receive"); `
            .. `if not worked then {GET} end return worked or failure.code`
        local ids, pending = open_purses(size, give, GET), {}
        for at, id in ids do
            pending[at] = sim.start(id, "give", { args = ids[at % size + 1] })
        end
        local results, total = finish(pending), 0
        table.remove(results, assert(table.find(results, "conflict")))
        expect(results, table.create(size - 1, true))
        for _, id in ids do
            total += sim.get(id).state.gold
        end
        expect(total, 100 * size)
    end)
end
