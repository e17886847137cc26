-- Two handlers check an entry, sleep, and write it. A loop may skip that entry, and a computed key may well lead to it. A deploy
-- refuses those of which only one may win. Both of the others are served once their sleep says that it does not hold.

local sleepers = require("./sleepers")

local function source_of(body: string): string
    return string.format([[
        local function view(self) return world.read(self.id).state end
        local function pair(event) return string.match(event.args.pair, "(%%a+),(%%a+)") end
        return { close = function(self, event)
            world.write("far:book", { add = { n = 1 } })
            local id, best, most = event.args.id, nil, 0
            %s
        end }]], (string.gsub(body, "SLEEP", "world.sleep(100)")))
end

local function served(body: string): number
    sim.deploy("poll", sleepers.with_hold(source_of(body), false))
    sim.spawn("far:book")
    local scores = { ["7"] = 0, ["8"] = 0, p7 = 0, q7 = 0 }
    sim.spawn("hall:poll", { script = "poll", state = { leader = "ada", votes = { ada = 2, bo = 1 }, scores = scores, list = { 0, 0 } } })
    local count, event = 0, { args = { id = 7, pair = "winner,ada" } }
    for _, pending in { sim.start("hall:poll", "close", event), sim.start("hall:poll", "close", event) } do
        local is_served, problem = pcall(sim.wait, pending)
        assert(is_served or problem.code == "conflict", problem)
        count += if is_served then 1 else 0
    end
    return count
end

local function check(name: string, body: string, look: string, count: number)
    test(name, function()
        body = string.gsub(body, "LOOK", look)
        if count == 1 then
            sleepers.expect_refusal(source_of(body))
        else
            expect(served(body), count)
        end
    end)
end

local OPEN = 'if self.state.votes.winner then error("taken") end; SLEEP; '
local PICK = 'if who ~= "winner" and n > most then best, most = who, n end'
local PUT = "local function put(into, key, value) into[key] = value end; "
local function counts(written: string, read: string): string
    return `assert(self.state.scores[{written}] < 9); SLEEP; local old = LOOK.scores; self.state.scores[{written}] = old[{read}] + 1`
end

check("one wins if a loop over the table itself picks the winner", OPEN .. `for who, n in LOOK.votes do {PICK} end; self.state.votes.winner = best`, "self.state", 1)

for how, look in {
    ["a view"] = "world.read(self.id).state",
    ["a helper's view"] = "view(self)",
    ["one of many views"] = 'world.read_all({ "far:book", self.id })[2].state',
    ["a copy"] = "table.clone(self.state)",
} do
    local function inner(body: string): string
        return if how == "a copy" then (string.gsub(body, "LOOK(%.%a+)", "table.clone(self.state%1)")) else body
    end
    for name, body in {
        ["a loop picks the winner"] = OPEN .. `for who, n in LOOK.votes do {PICK} end; self.state.votes.winner = best`,
        ["it does so by pairs"] = OPEN .. `for who, n in pairs(LOOK.votes) do {PICK} end; self.state.votes.winner = best`,
        ["it rebuilds the table"] = OPEN .. `local new = \{}; for who, n in LOOK.votes do new[who] = n; {PICK} end; new.winner = best .. math.random(999); self.state.votes = new`,
        ["it takes another field"] = 'if self.state.winner then error("taken") end; SLEEP; for key, value in LOOK do if key == "leader" then self.state.winner = value end end',
        ["it changes its key"] = OPEN .. 'for who, n in LOOK.votes do if who == "ada" then who = "winner"; self.state.votes[who] = n end end',
        ["it finds another entry by its name"] = OPEN .. 'for who, n in LOOK.votes do if who == "ada" then self.state.votes.winner = n end end',
        ["it finds any but the entry"] = OPEN .. 'for who, n in LOOK.votes do if who ~= "winner" then self.state.votes.winner = n; break end end',
        ["it finds the entry or another"] = OPEN .. 'for who, n in LOOK.votes do if n == 2 or who == "winner" then self.state.votes.winner = n; break end end',
        ["it writes after the test's end"] = OPEN .. 'for who, n in LOOK.votes do if who == "winner" then id = 0 end; self.state.votes.winner = n; break end',
        ["a helper writes by another key"] = PUT .. OPEN .. 'for who, n in LOOK.votes do put(self.state.votes, "winner", n, who); break end',
        ["the keys are two results of one call"] = OPEN .. "local slot, other = pair(event); local n = LOOK.votes[other]; self.state.votes[slot] = n",
        ["the keys have other prefixes"] = counts('"p" .. id', '"q" .. id'),
        ["they have other formats"] = counts("`p{id}`", "`q{id}`"),
        ["they are of other numbers"] = counts("tostring(id + 0)", "tostring(id + 1)"),
    } do
        check(`one wins if {name}, by {how}`, inner(body), look, 1)
    end
    for name, body in {
        ["the key is a call of tostring"] = counts("tostring(id)", "tostring(id)"),
        ["it is interpolated"] = counts("`{id}`", "`{id}`"),
        ["it is joined"] = counts('"p" .. id', '"p" .. id'),
        ["it is a difference"] = "assert(self.state.list[id - 6] < 9); SLEEP; local old = LOOK.list; self.state.list[id - 6] = old[id - 6] + 1",
        ["a loop writes by its own key"] = "assert(self.state.votes.ada < 9); SLEEP; for who, n in pairs(LOOK.votes) do self.state.votes[who] = n + 1 end",
        ["it does so in a list"] = "assert(self.state.list[1] < 9); SLEEP; for at, n in ipairs(LOOK.list) do self.state.list[at] = n + 1 end",
        ["it finds the entry by its name"] = 'assert(self.state.votes.ada < 9); SLEEP; for who, n in LOOK.votes do if who == "ada" then self.state.votes.ada = n + 1 end end',
        ["it finds it by a local"] = "local _, me = pair(event); assert(self.state.votes[me] < 9); SLEEP; for who, n in LOOK.votes do if me == who then self.state.votes[me] = n + 1 end end",
        ["a helper writes by the loop's key"] = PUT .. "assert(self.state.votes.ada < 9); SLEEP; for who, n in LOOK.votes do put(self.state.votes, who, n + 1) end",
        ["it picks the key to write"] = `assert(self.state.votes.ada < 9); SLEEP; for who, n in LOOK.votes do {PICK} end; self.state.votes[best] = most + 1`,
    } do
        check(`both are served if {name}, by {how}`, inner(body), look, 2)
    end
end

test("both are served if a function of the script makes the key", function()
    local body = 'local function slot(n) return "p" .. n end; ' .. counts("slot(id)", "slot(id)")
    expect(served((string.gsub(body, "LOOK%.scores", "table.clone(self.state.scores)"))), 2)
end)

-- The entry that is checked and written is "8", or one that is not there, and the copy is read at another.
local function crosses(before: string, read: string, between: string, written: string): string
    return `local from, to = tostring(id), tostring(id + 1); {before}`
        .. '; assert((self.state.scores["8"] or 0) + (self.state.scores["false"] or 0) == 0); SLEEP'
        .. `; local old = table.clone(self.state.scores); local n = old[{read}] or 0; {between}; self.state.scores[{written}] = n + 1`
end

local IDLE = "world.now()"
for name, body in {
    ["an `if` gives each a default"] = crosses('if not from then from = "p7" end; if not to then to = "p7" end', "from", IDLE, "to"),
    ["one is the other's default"] = crosses("if not to then to = from end", "from", IDLE, "to"),
    ["each is made from a comparison"] = crosses('from, to = tostring(from == "7"), tostring(to == "7")', "from", IDLE, "to"),
    ["a field is set in between"] = crosses("local at = { key = from }", "at.key", "at.key = to", "at.key"),
    ["it is set by another name"] = crosses("local at = { key = from }; local all = { at }", "at.key", "all[1].key = to", "at.key"),
    ["it is set by a computed key"] = crosses('local at = { key = from }', "at.key", 'at[string.lower("KEY")] = to', "at.key"),
    ["a helper sets it"] = crosses("local at = { key = from }; local function step(it, key) it.key = key end", "at.key", "step(at, to)", "at.key"),
    ["a helper is given its table's table"] = crosses("local all = { { key = from } }; local at = all[1]; local function step(it) it[1].key = tostring(8) end", "at.key", "step(all)", "at.key"),
    ["a closure sets it"] = crosses("local at = { key = from }; local function step() at.key = to end", "at.key", "step()", "at.key"),
    ["a closure sets the local"] = crosses("local function step() from = to end", "from", "step()", "from"),
    ["a call back sets it"] = crosses("self.state.turn = from", "self.state.turn", "world.write(self.id, { set = { turn = to } })", "self.state.turn"),
    ["a queue has moved on"] = crosses("local queue = { from, to }", "queue[1]", "table.remove(queue, 1)", "queue[1]"),
    ["a list has grown"] = crosses("local seen = table.create(7, 0)", "tostring(#seen)", "table.insert(seen, 0)", "tostring(#seen)"),
    ["they are other parts of a text"] = crosses("local both = from .. to", "both:sub(-2, -2)", IDLE, "both:sub(-2):sub(2)"),
    ["a method's later arguments differ"] = crosses("local names = { of = function(_, _, n) return tostring(n) end }", "names:of(0, 7)", IDLE, "names:of(0, 8)"),
    ["a method gives the next each time"] = crosses("local ids = { last = 6, take = function(it, n) it.last += n; return tostring(it.last) end }", "ids:take(1)", IDLE, "ids:take(1)"),
    ["a loop ends between them"] = "local key, n = 6, 0; assert(self.state.scores[tostring(id + 1)] == 0); SLEEP; local old = table.clone(self.state.scores)"
        .. "; while true do key += 1; if key == 8 then break end; n = old[tostring(key)] end; self.state.scores[tostring(key)] = n + 1",
    ["a loop moves on"] = crosses(IDLE, "from", "for _ = 1, 2 do local _ = 0", "from") .. "; from = to end",
} do
    test(`one wins if the keys differ, and {name}`, function()
        sleepers.expect_refusal(source_of(body))
    end)
end

for name, body in {
    ["an `if` has given it a default"] = crosses('if not to then to = "p7" end', "to", 'if n > 5 then print(n) end', "to"),
    ["it is a field of the event, with other work in between"] = crosses(
        "event.args.to = to",
        "event.args.to",
        'world.emit("scored", { to = event.args.to }); print(event); self.state.last = world.now()',
        "event.args.to"
    ),
    ["it is a field of the state"] = crosses("self.state.turn = to", "self.state.turn", "self.state.last = n", "self.state.turn"),
    ["`string.format` makes it"] = crosses(IDLE, 'string.format("%d", id + 1)', IDLE, 'string.format("%d", id + 1)'),
    ["a string's method does"] = crosses(IDLE, "to:lower()", IDLE, "to:lower()"),
    ["a loop over keys picks it"] = crosses(IDLE, "from", "for _, key in { from, to } do if old[key] >= most then best, n = key, old[key] end end", "best"),
    ["a loop over numbers finds it"] = crosses(IDLE, "from", "for i = 8, 9 do local key = `{i}`; if old[key] then best, n = key, old[key]; break end end", "best"),
} do
    test(`both are served if the key is the same, and {name}`, function()
        expect(served(body), 2)
    end)
end

test("one wins if the code could have read the entry in the copy, and did not", function()
    sleepers.expect_refusal(source_of(crosses(IDLE, "from", "if id == 8 then n = old[to] end", "to")))
end)

for name, body in {
    metamethod = crosses("local at = setmetatable({ key = from }, { __tostring = function(it) return it.key end })", "tostring(at)", "at.key = to", "tostring(at)"),
    buffer = crosses("local at = buffer.fromstring(from)", "string.char(buffer.readu8(at, 0))", "buffer.writestring(at, 0, to)", "string.char(buffer.readu8(at, 0))"),
} do
    test(`one wins if a {name} changes the key`, function()
        sleepers.expect_refusal(source_of(body))
    end)
end

test("both are served if the code takes the branch that reads the entry", function()
    expect(served(crosses(IDLE, "from", "if id == 7 then n = old[to] end", "to")), 2)
end)

test("both are served if the key is a field, and a helper is called in between", function()
    expect(served(crosses("event.args.to = to; local function note() end", "event.args.to", "note()", "event.args.to")), 2)
end)
