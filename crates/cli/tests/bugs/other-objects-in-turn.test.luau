-- An object's handlers also take turns at the objects that they use, directly or through callees.
-- Each case has six rivals. The earliest has the slowest route, so any overlap that is unsafe puts them out of order.

local RIVALS = 6

local LEDGER = [[
local ledger = {}
function ledger.balance(self) return self.state.balance end
function ledger.enter(self, event) self.state.balance = event.args end
function ledger.file(self, event) table.insert(self.state.filed, event.args) end
function ledger.head_office(self) return self.state.head end
function ledger.head_balance(self) return world.read(self.state.head, { fresh = true }).state.balance end
function ledger.greet(self) self.state.greeted += 1 end
function ledger.browse(self)
    self.state.inside += 1
    self.state.most_inside = math.max(self.state.most_inside, self.state.inside)
    world.sleep(60, { hold = false })
    self.state.inside -= 1
end
return ledger
]]

local CLERK = [[
local clerk = {}
function clerk.pass_on(self, event) return world.call(self.state.head, event.args.name, event.args.value) end
function clerk.raise(self) world.call(self.state.head, "enter", world.call(self.state.head, "balance") + 1) end
function clerk.number_for_caller(self, event)
    local number = world.call(event.from, "last_number") + 1
    world.call(event.from, "set_last_number", number)
    return number
end
return clerk
]]

local OFFICE = [[
local office = {}
function office.last_number(self) return self.state.number end
function office.set_last_number(self, event) self.state.number = event.args end
function office.serve(self, event)
    local branch, clerk, other_clerk = event.args.branch, event.args.clerk, event.args.other_clerk
    %s
end
%s
return office
]]

local HEAD, OFFICE_ID = "head:ledger", "town:office"

local function branch(rival: number): string
    return `branch{rival}:ledger`
end

local function clerk(rival: number): string
    return `clerk{rival}:desk`
end

-- `serve` is the body of the office's handler, and `more` is further handlers.
local function open_office(serve: string, more: string?)
    sim.deploy("ledger", LEDGER)
    sim.deploy("clerk", CLERK)
    sim.deploy("office", string.format(OFFICE, serve, more or ""))
    sim.spawn(OFFICE_ID, { script = "office", state = { number = 0, seats = 1 }, items = { pears = 2 } })
    local ledger = { balance = 0, filed = {}, head = HEAD, greeted = 0, inside = 0, most_inside = 0 }
    sim.spawn(HEAD, { script = "ledger", state = ledger })
    for rival = 1, RIVALS do
        sim.spawn(branch(rival), { script = "ledger", state = ledger })
        sim.spawn(clerk(rival), { script = "clerk", state = { head = HEAD } })
    end
    sim.slow(HEAD, 30)
    for rival = 1, RIVALS do
        sim.slow(branch(rival), 25 * (RIVALS + 1 - rival))
        sim.slow(clerk(rival), 25 * (RIVALS + 1 - rival))
    end
end

local function start(rival: number): any
    local args = { branch = branch(rival), clerk = clerk(rival), other_clerk = clerk(RIVALS + 1 - rival) }
    return sim.start(OFFICE_ID, "serve", { args = args })
end

local function start_all(): { any }
    local pending = {}
    for rival = 1, RIVALS do
        table.insert(pending, start(rival))
    end
    return pending
end

-- Sorted, since events that have had no effect may pass each other.
local function answers(pending: { any }): { any }
    local all = {}
    for _, event in pending do
        table.insert(all, sim.wait(event) or "nothing")
    end
    table.sort(all)
    return all
end

local function head(): any
    sim.heal()
    return sim.get(HEAD).state
end

local GET_AND_SET = [[
    world.call(branch, "greet")
    world.call("head:ledger", "enter", world.call("head:ledger", "balance") + 1)]]

local RAISES = {
    ["a get and then a set"] = GET_AND_SET,
    ["a get and a set through two relays with one database"] = [[
        local balance = world.call(clerk, "pass_on", { name = "balance" })
        world.call(other_clerk, "pass_on", { name = "enter", value = balance + 1 })]],
    ["one last call whose callee gets and sets"] = 'return world.call(clerk, "raise")',
    ["a leaf's view and then a write"] = [[
        world.write("head:ledger", { set = { balance = world.call(branch, "head_balance") + 1 } })]],
    ["a view and a write of a target that an answer names"] = [[
        local found = world.call(branch, "head_office")
        world.write(found, { set = { balance = world.read(found, { fresh = true }).state.balance + 1 } })]],
}

for name, serve in RAISES do
    test(`no update is lost by {name}`, function()
        open_office(serve)
        answers(start_all())
        expect(head().balance, RIVALS)
    end)
end

test("no update is lost by a get and then a set through a crash", function()
    open_office(GET_AND_SET)
    local pending = start_all()
    sim.advance(340)
    sim.crash(OFFICE_ID)
    answers(pending)
    expect(head().balance, RIVALS)
end)

test("a leaf that sleeps has one caller inside at a time", function()
    open_office('world.call(branch, "greet"); world.call("head:ledger", "browse")')
    answers(start_all())
    expect(head().most_inside, 1)
end)

test("two calls back from one callee are not parted", function()
    open_office('return world.call(clerk, "number_for_caller")')
    expect(answers(start_all()), { 1, 2, 3, 4, 5, 6 })
end)

test("numbers that take different routes are filed in order", function()
    open_office([[self.state.number += 1
        world.call(clerk, "pass_on", { name = "file", value = self.state.number })]])
    answers(start_all())
    expect(head().filed, { 1, 2, 3, 4, 5, 6 })
end)

test("a later number never gets an earlier time", function()
    open_office([[self.state.number += 1
        local number = self.state.number
        world.call(branch, "greet")
        world.call(branch, "greet")
        world.store("times"):set(tostring(number), world.now())]])
    answers(start_all())
    local times = sim.store(OFFICE_ID, "times")
    for number = 2, RIVALS do
        expect(times[tostring(number - 1)] <= times[tostring(number)], true)
    end
end)

test("an audit sees both halves of a move or neither", function()
    open_office(
        [[world.write(branch, { add = { balance = -5 } })
        world.write("clerk1:desk", { add = { moves = 1 } })
        world.write("head:ledger", { add = { balance = 5 } })]],
        [[function office.audit(self, event)
            local sum = 0
            for _, view in world.read_all(event.args, { fresh = true }) do sum += view.state.balance end
            return sum
        end]]
    )
    sim.slow(clerk(1), 400)
    local ledgers, moves, audits = { HEAD }, {}, {}
    for rival = 1, RIVALS do
        table.insert(ledgers, branch(rival))
    end
    for rival = 1, RIVALS do
        table.insert(moves, start(rival))
        sim.advance(200)
        table.insert(audits, sim.start(OFFICE_ID, "audit", { args = ledgers }))
        sim.advance(600)
    end
    answers(moves)
    expect(answers(audits), table.create(RIVALS, 0))
    expect(head().balance, 5 * RIVALS)
end)

test("a seat that is given back after a timeout goes to a rival", function()
    open_office([[if self.state.seats < 1 then return "sold out" end
        self.state.seats -= 1
        world.write("head:ledger", { add = { balance = 1 } })
        if pcall(world.call, branch, "greet", nil, { timeout_ms = 450 }) then return "seated" end
        self.state.seats += 1
        return "no answer"]])
    sim.slow(branch(1), 1000)
    local first = start(1)
    sim.advance(20)
    local others = answers({ start(2), start(3), start(4) })
    expect(sim.wait(first), "no answer")
    expect(others, { "seated", "sold out", "sold out" })
end)

test("those who have counted the last pears get them", function()
    open_office([[if world.count(self.id, "pears") < 1 then return "empty" end
        world.call(branch, "greet")
        world.trade({ with = branch, give = { pears = 1 } })
        return "served"]])
    expect(answers(start_all()), { "empty", "empty", "empty", "empty", "served", "served" })
end)

test("a leaf that a deploy makes get and set loses no update in silence", function()
    open_office('world.write(clerk, { add = { visits = 1 } }); world.call(branch, "greet")')
    local pending = start_all()
    sim.advance(70)
    local deeper = [[function ledger.greet(self)
        world.call(self.state.head, "enter", world.call(self.state.head, "balance") + 1)
        self.state.balance += 1
    end
    return ledger]]
    sim.deploy("ledger", (string.gsub(LEDGER, "return ledger", deeper)))
    answers(pending)
    sim.advance(1000)
    answers(start_all())
    local raises = 0
    for rival = 1, RIVALS do
        raises += sim.get(branch(rival)).state.balance
    end
    expect(raises > 0, true)
    expect(head().balance, raises)
end)

test("a handler that needs the whole object is served amid a stream of others", function()
    open_office(
        [[if self.state.is_shut then return "shut" end
        world.write("head:ledger", { add = { balance = 1 } })
        self.state.number += 1
        return "counted"]],
        [[function office.shut(self)
            local balance = world.call("clerk6:desk", "pass_on", { name = "balance" })
            self.state.is_shut = true
            return balance - self.state.number
        end]]
    )
    local stream, shutting = {}, nil
    for place = 1, 90 do
        table.insert(stream, start(1))
        shutting = shutting or (place == 8 and sim.start(OFFICE_ID, "shut"))
        sim.advance(10)
    end
    expect(sim.wait(shutting), 0)
    expect(answers(stream)[45], "shut")
end)

local PAYMENTS = {
    ["debits first"] = 'self.state.coins -= 3; world.call(event.args, "receive"); return self.state.coins',
    ["debits last"] = [[world.write(self.state.diary, { add = { payments = 1 } })
        world.call(event.args, "receive")
        self.state.coins = self.state.coins - 3]],
}

for name, pay in PAYMENTS do
    test(`two purses pay each other with no conflict, if each {name}`, function()
        local receive = "function purse.receive(self) self.state.coins = self.state.coins + 3 end"
        sim.deploy("purse", `local purse = \{}\nfunction purse.pay(self, event) {pay} end\n{receive}\nreturn purse`)
        for _, side in { "east", "west" } do
            sim.spawn(`{side}:diary`)
            sim.spawn(`{side}:purse`, { script = "purse", state = { coins = 20, diary = `{side}:diary` } })
            sim.slow(`{side}:purse`, 30)
        end
        local eastward = sim.start("west:purse", "pay", { args = "east:purse" })
        answers({ eastward, sim.start("east:purse", "pay", { args = "west:purse" }) })
        expect({ sim.get("east:purse").state.coins, sim.get("west:purse").state.coins }, { 20, 20 })
    end)
end
