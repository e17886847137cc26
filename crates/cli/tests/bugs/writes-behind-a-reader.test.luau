-- A handler reads its own busy object, and then makes several fresh reads.

local known_bug = require("./known_bug")

local CELL = [[return {
    compare = function(self)
        local n = self.state.n
        for _ = 1, 5 do world.read("far:cell", { fresh = true }) end
        return n
    end,
    audit = function(self, event)
        local seen = { self.state.n }
        for _, id in event.args do
            table.insert(seen, world.read(id, { fresh = true }).state.n)
            world.now()
        end
        return seen
    end,
    stamp = function(self, event)
        local seen = self.state.n
        for _, id in event.args do seen += world.read(id, { fresh = true }).state.n end
        self.state.seen = seen
    end,
    inc = function(self) self.state.n += 1 end,
    push = function() return (pcall(world.write, "near:cell", { add = { n = 1 } }, { timeout_ms = 400 })) end,
    poke = function() return (pcall(world.call, "near:cell", "inc", nil, { timeout_ms = 400 })) end }]]

local FAR = { "far:cell", "off:cell", "away:cell", "yonder:cell" }

local function open()
    sim.deploy("cell", CELL)
    for _, id in { "near:cell", "near:agent", table.unpack(FAR) } do
        sim.spawn(id, { script = "cell", state = { n = 0 } })
    end
    for _, id in FAR do
        sim.slow(id, 100)
    end
end

test("a reader that changes nothing does not have a write time out", function()
    sim.slow("far:cell", 100)
    sim.deploy("cell", CELL)
    for _, id in { "near:cell", "near:agent", "far:cell" } do
        sim.spawn(id, { script = "cell", state = { n = 0 } })
    end
    sim.start("near:cell", "compare")
    for _ = 1, 4 do
        sim.advance(150)
        assert(sim.send("near:agent", "push") and sim.send("near:agent", "push"), "it timed out")
    end
end)

for _, reader in { "audit", "stamp" } do
    for _, letter in { "push", "poke" } do
        test(`nor does a queue of six runs of {reader} a {letter}`, function()
            open()
            local readers = {}
            for at = 1, 6 do
                readers[at] = sim.start("near:cell", reader, { args = FAR })
            end
            for _ = 1, 40 do
                sim.advance(30)
                assert(sim.send("near:agent", letter), "it timed out")
            end
            for _, it in readers do
                sim.wait(it)
            end
        end)
    end
end

-- A client raises the reader's object and then each far one, in the order given, round after round.
local function audit_beside_rounds(order: { string }, pause_ms: number, check: (seen: { number }) -> ())
    open()
    local audits = {}
    for _ = 1, 12 do
        for _, id in order do
            table.insert(audits, sim.start("near:cell", "audit", { args = { FAR[1], FAR[2], FAR[3] } }))
            sim.send(id, "inc")
            sim.advance(pause_ms)
        end
    end
    for _, audit in audits do
        check(sim.wait(audit))
    end
end

for _, pause_ms in { 40, 70, 150 } do
    test(`a fresh view is never older than the one before it, with changes {pause_ms} ms apart`, function()
        audit_beside_rounds({ FAR[3], FAR[2], FAR[1], "near:cell" }, pause_ms, function(seen)
            assert(seen[1] <= seen[2] and seen[2] <= seen[3] and seen[3] <= seen[4], table.concat(seen, " "))
        end)
    end)

    test(`no view is newer than the reader's own state, with changes {pause_ms} ms apart`, function()
        audit_beside_rounds({ "near:cell", FAR[1], FAR[2], FAR[3] }, pause_ms, function(seen)
            assert(seen[1] >= math.max(seen[2], seen[3], seen[4]), table.concat(seen, " "))
        end)
    end)
end

test("a reader ends though all that it reads keeps changing", function()
    open()
    local audit = sim.start("near:cell", "audit", { args = FAR })
    for _ = 1, 100 do
        for _, id in { "near:cell", table.unpack(FAR) } do
            sim.start(id, "inc")
        end
        sim.advance(30)
    end
    assert(sim.wait(audit)[1] < 90, "the audit has not ended beside the writes")
end)

for changed = 2, 3 do
    test(`a second run does not trust the old replica of its read number {changed}`, function()
        open()
        local ids = { FAR[1], FAR[2], FAR[3] }
        sim.send("near:cell", "audit", { args = ids })
        sim.send(ids[changed], "inc")
        local audit = sim.start("near:cell", "audit", { args = ids })
        sim.advance(20)
        sim.send("near:cell", "inc")
        expect(sim.wait(audit)[1 + changed], 1)
    end)
end

-- Transfers keep changing what a reader counts, until their server is cut off. Returns the longest wait of another event.
local function longest_wait_beside_a_cut(first_cut: number, last_cut: number, step: number, rounds_per_gift: number): number
    sim.deploy("cell", CELL)
    sim.deploy(
        "teller",
        [[return {
            give = function() world.trade({ with = "off:purse", give = { coins = 1 } }) end,
            inc = function(self) self.state.n += 1; return world.now() end,
            compare = function(self)
                local n = self.state.n
                pcall(world.count, "off:purse", "coins", { fresh = true })
                pcall(world.read, "away:cell", { fresh = true })
                return n
            end }]]
    )
    for _, id in { "near:teller", "far:teller", "off:purse", "away:cell" } do
        sim.spawn(id, { script = "teller", state = { n = 0 }, items = { coins = 1000 } })
    end
    local longest = 0
    for cut_at = first_cut, last_cut, step do
        sim.slow("off:purse", 80)
        sim.slow("away:cell", 40)
        local reader, incs = sim.start("near:teller", "compare"), {}
        for round = 1, cut_at + 20 do
            if round == cut_at then
                sim.cut("off:purse")
            elseif round < cut_at and round % rounds_per_gift == 1 then
                sim.start("far:teller", "give")
            end
            incs[sim.start("near:teller", "inc")] = sim.now()
            sim.advance(25)
        end
        for inc, since in incs do
            longest = math.max(longest, sim.wait(inc) - since)
        end
        sim.heal()
        sim.wait(reader)
        sim.advance(3000)
    end
    return longest
end

test("a reader that has waited for many transfers keeps no event out for long once their server is cut off", function()
    local longest = longest_wait_beside_a_cut(10, 50, 2, 6)
    assert(longest < 260, `an event has waited for {longest} ms`)
end)

test("nor does one that has given up guessing", function()
    local longest = longest_wait_beside_a_cut(50, 76, 2, 6)
    assert(longest < 500, `an event has waited for {longest} ms`)
end)

test("nor does a reader whose targets never stop changing have a write time out", known_bug(3302, "it timed out", function()
    open()
    sim.start("near:cell", "audit", { args = { FAR[1], FAR[2], FAR[3], FAR[4], table.unpack(FAR) } })
    local pushes = {}
    for round = 1, 100 do
        for _, id in { "near:cell", table.unpack(FAR) } do
            sim.start(id, "inc")
        end
        sim.spawn(`near:agent{round}`, { script = "cell", state = { n = 0 } })
        table.insert(pushes, sim.start(`near:agent{round}`, "push"))
        sim.advance(30)
    end
    for _, push in pushes do
        assert(sim.wait(push), "it timed out")
    end
end))
