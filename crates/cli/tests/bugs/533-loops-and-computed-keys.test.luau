-- Two handlers check an entry, sleep, and write it. A loop may skip that entry, and a computed key may well lead to it.

local known_bug = require("./known_bug")

local function served(body: string): number
    sim.deploy("poll", string.format([[
        local function view(self) return world.read(self.id).state end
        local function pair(event) return string.match(event.args.pair, "(%%a+),(%%a+)") end
        return { close = function(self, event)
            world.write("far:book", { add = { n = 1 } })
            local id, best, most = event.args.id, nil, 0
            %s
        end }]], (string.gsub(body, "SLEEP", "world.sleep(100)"))))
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
        expect(served((string.gsub(body, "LOOK", look))), count)
    end)
end

local OPEN = 'if self.state.votes.winner then error("taken") end; SLEEP; '
local PICK = 'if who ~= "winner" and n > most then best, most = who, n end'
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
        ["it picks the key to write"] = `assert(self.state.votes.ada < 9); SLEEP; for who, n in LOOK.votes do {PICK} end; self.state.votes[best] = most + 1`,
    } do
        check(`both are served if {name}, by {how}`, inner(body), look, 2)
    end
end

test("both are served if a function makes the key", known_bug(533, "expected 2, got 1", function()
    expect(served((string.gsub(counts('string.format("p%d", id)', 'string.format("p%d", id)'), "LOOK%.scores", "table.clone(self.state.scores)"))), 2)
end))

test("both are served if a loop over a copy finds the entry by its name", known_bug(533, "expected 2, got 1", function()
    expect(served([[assert(self.state.votes.ada < 9); SLEEP
        for who, n in table.clone(self.state.votes) do if who == "ada" then self.state.votes.ada = n + 1 end end]]), 2)
end))

for name, keys in {
    ["an `if` gives each a default"] = 'if not from then from = "p7" end; if not to then to = "p7" end',
    ["each is made from a comparison"] = 'from, to = tostring(from == "7"), tostring(to == "7")',
} do
    test(`one wins if the keys differ, and {name}`, known_bug(545, "expected 1, got 2", function()
        expect(served(`local from, to = tostring(id), tostring(id + 1); {keys}`
            .. "; assert(not self.state.scores[to] or self.state.scores[to] == 0); SLEEP"
            .. "; local old = table.clone(self.state.scores); self.state.scores[to] = (old[from] or 0) + 1"), 1)
    end))
end

test("both are served if a helper writes by the loop's key", known_bug(533, "expected 2, got 1", function()
    expect(served([[local function put(into, key, value) into[key] = value end
        assert(self.state.votes.ada < 9); SLEEP
        for who, n in table.clone(self.state.votes) do put(self.state.votes, who, n + 1) end]]), 2)
end))
