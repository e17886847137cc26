-- A caller with nothing left to do keeps its rivals out only if its callee can call back.

local PURSE = [[
local purse = {}
function purse.give(self, event) %s end
function purse.receive(self, event) self.state.gold += 10; %s end
function purse.thanks(self) self.state.thanks += 1 end
function purse.note(self) self.state.notes += 1 end
return purse
]]

local function purses(count, give, receive)
    sim.deploy("purse", string.format(PURSE, give, receive))
    local ids = {}
    for index = 0, count do
        ids[index] = `ring{index}:purse`
        sim.spawn(ids[index], { script = "purse", state = { gold = 100, thanks = 0, notes = 0, gifts = {} } })
        sim.send(ids[index], "note")
    end
    return ids
end

local GIFTS = {
    ["pays, calls and returns"] = 'self.state.gold -= 10; world.call(event.args, "receive")',
    ["checks first"] = 'if self.state.gold < 10 then return end; self.state.gold -= 10; world.call(event.args, "receive")',
    ["keeps a list"] = [[table.insert(self.state.gifts, event.args); self.state.gold -= 10
        world.call(event.args, "receive"); return "given"]],
    ["calls twice"] = 'self.state.gold -= 10; world.call("ring0:purse", "note"); world.call(event.args, "receive")',
    ["answers from a local"] = [[local left = { self.state.gold - 10 }; self.state.gold = table.remove(left)
        world.call(event.args, "receive"); return #left]],
}
local RECEIPTS = {
    ["ends at once"] = "",
    ["sleeps"] = "world.sleep(5)",
    ["writes to another"] = 'world.write("ring0:purse", { add = { notes = 1 } })',
    ["calls back"] = 'world.call(event.from, "thanks")',
}

for gift, give in GIFTS do
    for receipt, receive in RECEIPTS do
        for _, count in { 2, 3, 5 } do
            test(`in a ring of {count}, each {gift}, and the next {receipt}`, function()
                local ids, pending = purses(count, give, receive), {}
                for index, id in ipairs(ids) do
                    sim.slow(id, 20)
                    pending[index] = sim.start(id, "give", { args = ids[index % count + 1] })
                end
                -- A second call cannot be undone, and its caller must hold for a callee that reaches further.
                local is_fixed = gift == "calls twice" and (receipt == "writes to another" or receipt == "calls back")
                local began, refused = sim.now(), nil
                for index, one in pending do
                    local worked, failure = pcall(sim.wait, one)
                    if not worked then
                        assert(is_fixed and failure.code == "conflict" and not refused, failure)
                        refused = index
                    end
                end
                assert(sim.now() - began < 1900, "a call waited for its timeout")
                for index, id in ipairs(ids) do
                    local state, is_unpaid = sim.get(id).state, refused and index == refused % count + 1
                    local thanks = if receipt == "calls back" and index ~= refused then 1 else 0
                    expect({ state.gold, state.thanks }, { if is_unpaid then 90 else 100, thanks })
                end
            end)
        end
    end
end

-- Gives how long a gift to a healthy purse took, after one to a purse that is cut off.
local function time_beside_a_stuck(gift: string, give: (from: string, to: string) -> ()): number
    local ids = purses(2, GIFTS[gift], "")
    sim.deploy("agent", 'return { order = function(_, event) world.call(event.args.from, "give", event.args.to) end }')
    sim.spawn("ring0:agent", { script = "agent" })
    sim.cut(ids[1])
    local stuck = sim.start(ids[0], "give", { avatar = "ada", args = ids[1] })
    sim.advance(50)
    local began = sim.now()
    give(ids[0], ids[2])
    local ms = sim.now() - began
    expect_error("timeout", sim.wait, stuck)
    expect(sim.now() - began < 2100, true)
    -- The call that was never made has undone its payment.
    expect({ sim.get(ids[0]).state.gold, sim.get(ids[2]).state.gold }, { 90, 110 })
    return ms
end

for _, gift in { "pays, calls and returns", "checks first", "keeps a list" } do
    test(`a callee that is cut off hardly delays another call of an object that {gift}`, function()
        local ms = time_beside_a_stuck(gift, function(from, to)
            sim.send(from, "give", { avatar = "bo", args = to })
        end)
        -- It is the same client's, so it waits for the rest of 250 ms.
        assert(ms < 220, `it waited {ms} ms`)
    end)

    test(`nor does it delay another sender's call of an object that {gift}`, function()
        local function order(from: string, to: string)
            sim.send("ring0:agent", "order", { args = { from = from, to = to } })
        end
        expect(time_beside_a_stuck(gift, order) < 60, true)
    end)
end

local DESK = [[
local desk = {}
function desk.take(self) self.state.ticket += 1; return world.call("far:desk", "serve") end
function desk.serve(_, event) return world.call(event.from, "showing") end
function desk.showing(self) return self.state.ticket end
function desk.arm(self) if world.count(self.id, "sword") == 0 then world.call("far:desk", "lend") end end
function desk.lend(_, event) world.trade({ with = event.from, give = { sword = 1 } }) end
return desk
]]

local function crowd(name, crash_ms)
    sim.deploy("desk", DESK)
    sim.spawn("near:desk", { script = "desk", state = { ticket = 0 } })
    sim.spawn("far:desk", { script = "desk", items = { sword = 9 } })
    sim.slow("far:desk", 40)
    local pending, answers = {}, {}
    for index = 1, 4 do
        pending[index] = sim.start("near:desk", name)
    end
    if crash_ms then
        sim.advance(crash_ms)
        sim.crash("near:desk")
    end
    for _, one in pending do
        table.insert(answers, sim.wait(one) or 0)
    end
    table.sort(answers)
    return answers
end

for ms = 0, 300, 20 do
    test(`a call back sees its own caller's count, with a crash at {ms} ms`, function()
        expect(crowd("take", ms), { 1, 2, 3, 4 })
    end)
end

test("a count of items guards a call whose callee gives them", function()
    crowd("arm")
    expect(sim.get("near:desk").items, { sword = 1 })
end)

for _, cut_ms in { 300, 700, 1200 } do
    test(`a ring loses no gift to a cut of {cut_ms} ms`, function()
        local ids, pending = purses(3, GIFTS["pays, calls and returns"], RECEIPTS["writes to another"]), {}
        for index = 0, 5 do
            sim.slow(ids[index % 3 + 1], 20)
            pending[index + 1] = sim.start(ids[index % 3 + 1], "give", { args = ids[(index + 1) % 3 + 1] })
        end
        sim.advance(70)
        sim.cut(ids[2])
        sim.advance(cut_ms)
        sim.heal()
        for _, one in pending do
            pcall(sim.wait, one)
        end
        sim.advance(3000)
        for _, id in ipairs(ids) do
            expect(sim.get(id).state.gold, 100)
        end
    end)
end

for _, ms in { 0, 40, 300 } do
    test(`a client's changes keep their order, though some are followed by a call that takes {ms} ms`, function()
        sim.deploy("relay", [[return {
            call = function(self, event) self.state.order ..= event.args; return world.call("far:relay", "nothing") end,
            write = function(self, event) self.state.order ..= event.args; return world.write("far:relay", { add = { n = 1 } }) end,
            set = function(self, event) self.state.order ..= event.args end,
            nothing = function() end }]])
        sim.spawn("near:relay", { script = "relay", state = { order = "" } })
        sim.spawn("far:relay", { script = "relay" })
        sim.slow("far:relay", ms)
        sim.send("near:relay", "call", { args = "0," })
        local pending, order = {}, "0,"
        for index = 1, 60 do
            local name = ({ "call", "write", "call", "set" })[index % 4 + 1]
            pending[index] = sim.start("near:relay", name, { args = `{index},`, avatar = if index % 3 == 0 then "ada" else nil })
            order ..= `{index},`
            sim.advance(index % 5 * 5)
        end
        for _, one in pending do
            sim.wait(one)
        end
        expect(sim.get("near:relay").state.order, order)
    end)
end

local function book(id)
    sim.deploy("office", string.format([[local function peek(id)
            local ok, view = pcall(world.read, id, { fresh = true })
            return if ok then view.state.sold else nil
        end
        return { book = function(self, event)
            local serial = self.state.sold + 1
            world.trade({ with = event.avatar, give = { apple = 1 } })
            self.state.sold = serial
            peek(event.avatar)
            return { serial, peek(%s) }
        end }]], id))
    sim.spawn("near:office", { script = "office", state = { sold = 0 }, items = { apple = 20 } })
    local pending = {}
    for index = 1, 20 do
        sim.spawn(`far:guest{index}`)
    end
    sim.slow("far:guest1", 40)
    local began = sim.now()
    for index = 1, 20 do
        pending[index] = sim.start("near:office", "book", { avatar = `far:guest{index}`, args = if id == "event.args" then "near:office" else nil })
    end
    return pending, began
end

test("stalls that only read other objects after their record run side by side", function()
    local pending, began = book("event.avatar")
    for _, one in pending do
        sim.wait(one)
    end
    expect({ sim.get("near:office").state.sold, sim.now() - began < 400 }, { 20, true })
end)

test("a stall that reads itself by an id from its arguments sees its own record", function()
    for _, one in book("event.args") do
        local answer = sim.wait(one)
        expect(answer[2], answer[1])
    end
end)

test("a stall that reads itself by an id that it has pieced together sees its own record, or is refused", function()
    local served = 0
    for _, one in book('"near" .. string.char(58) .. "office"') do
        local ok, answer = pcall(sim.wait, one)
        expect(if ok then answer[2] else answer.code, if ok then answer[1] else "conflict")
        served += if ok then 1 else 0
    end
    expect(served > 0, true)
end)
