-- Two handlers check that a prize is free, sleep, and name the winner from a view. A deploy refuses those of which only one
-- may win. Both of the others are served once their sleep says that it does not hold.

local sleepers = require("./sleepers")

local function source_of(body: string): string
    return string.format([[
        local function view(self) return world.read(self.id).state end
        local function leader_of(state) return state.leader end
        local function crown(self, state) self.state.winner = state.leader end
        local function seat(game, slot) game[slot] = 1 end
        local function bump(self, state) self.state.n = state.n + 1 end
        return { claim = function(self, event)
            world.write("far:book", { add = { n = 1 } })
            local slot, other = event.args.slot, event.args.other
            %s
        end }]], (string.gsub(body, "SLEEP", "world.sleep(100)")))
end

local function winners(body: string): number
    sim.deploy("prize", sleepers.with_hold(source_of(body), false))
    sim.spawn("far:book", { state = { winner = "cy" } })
    local game = { leader = "ada", n = 0 }
    sim.spawn("hall:prize", { script = "prize", state = { leader = "ada", n = 0, list = { 0 }, game = game, seats = { winner = {}, leader = game } } })
    local count, event = 0, { args = { slot = "winner", other = "leader" } }
    for _, pending in { sim.start("hall:prize", "claim", event), sim.start("hall:prize", "claim", event) } do
        local is_served, problem = pcall(sim.wait, pending)
        assert(is_served or problem.code == "conflict", problem)
        count += if is_served then 1 else 0
    end
    return count
end

local function check(name: string, body: string, count: number)
    test(name, function()
        if count == 1 then
            sleepers.expect_refusal(source_of(body))
        else
            expect(winners(body), count)
        end
    end)
end

local FREE = 'if self.state.winner then error("taken") end; SLEEP; '
local GAME_IS_FREE = 'if self.state.game.winner then error("taken") end; SLEEP; '

check("one wins if the write is made from another field", FREE .. "self.state.winner = self.state.leader", 1)
check("or from another object's field of that name", FREE .. 'self.state.winner = world.read_all({ self.id, "far:book" })[2].state.winner', 1)
check("or from a view's id", FREE .. "self.state.winner = world.read(self.id).id", 1)
check("or from a copy of an inner table", GAME_IS_FREE .. "self.state.game.winner = table.clone(self.state.game).leader", 1)
check("which hides no kept look either", "local n = self.state.game.n; SLEEP; self.state.game.n = n + #table.clone(self.state.game).leader", 1)
check("a count from such a copy is right", "assert(self.state.game.n < 9); SLEEP; self.state.game.n = table.clone(self.state.game).n + 1", 2)
check("so is a copy that is put back", "assert(self.state.game.n < 9); SLEEP; local game = table.clone(self.state.game); game.n += 1; self.state.game = game", 2)
check("and one of the whole state", "assert(self.state.n < 9); SLEEP; local all = table.clone(self.state); all.n += 1; self.state = all", 2)

local SEAT_IS_FREE = 'if self.state.game[slot] then error("taken") end; SLEEP; '
for name, body in {
    ["a loop only counts its table"] = "local n = 0; for _ in self.state.game do n += 1 end; self.state.game[slot] = n",
    ["a loop only prints it"] = "for key in pairs(self.state.game) do print(key) end; self.state.game[slot] = 1",
    ["a loop tests all values for something else"] = "for _, value in self.state.game do if value == 'shut' then return end end; self.state.game[slot] = 1",
    ["it is found not to be empty"] = "if next(self.state.game) then self.state.game[slot] = 1 end",
    ["it is set in a copy that is put back"] = "local game = table.clone(self.state.game); game.winner = 1; self.state.game = game",
    ["by a key that is no constant"] = "local game = table.clone(self.state.game); game[slot] = 1; self.state.game = game",
    ["by a helper"] = "local game = table.clone(self.state.game); seat(game, slot); self.state.game = game",
    ["in a view"] = "local game = view(self).game; game.winner = 1; self.state.game = game",
    ["in a copy of all the state"] = "local all = table.clone(self.state); all.game.winner = 1; self.state = all",
} do
    check(`one gets a seat if {name}`, SEAT_IS_FREE .. body, 1)
end
for name, body in {
    ["a copy counts it"] = "local game = table.clone(self.state.game); game[slot] = (game[slot] or 0) + 1; self.state.game = game",
    ["a loop drains its table"] = "for key, value in self.state.game do world.emit(key, value); self.state.game[key] = nil end; self.state.game[other] = 1",
} do
    check(`both are served if {name}`, SEAT_IS_FREE .. body, 2)
end
check("and if a copy of a list is appended to", [[assert(#self.state.list < 9); SLEEP
    local list = table.clone(self.state.list); table.insert(list, 1); self.state.list = list]], 2)
check("and if a list is flushed", [[assert(self.state.list[1]); SLEEP
    for _, value in self.state.list do world.emit("value", value) end; self.state.list = {}]], 2)

for how, look in {
    ["a view"] = "world.read(self.id).state",
    ["a helper's view"] = "view(self)",
    ["a copy"] = "table.clone(self.state)",
    ["one of many views"] = 'world.read_all({ "far:book", self.id })[2].state',
} do
    for name, body in {
        ["the write is made from another field"] = FREE .. "self.state.winner = LOOK.leader",
        ["another field is tested"] = FREE .. "if LOOK.leader then self.state.winner = 'bo' end",
        ["the look itself is tested"] = FREE .. "if LOOK then self.state.winner = 'bo' end",
        ["the check was by a look too"] = 'if LOOK.winner then error("taken") end; SLEEP; self.state.winner = LOOK.leader',
        ["a helper takes the other field"] = FREE .. "self.state.winner = leader_of(LOOK)",
        ["a helper writes it"] = FREE .. "crown(self, LOOK)",
        ["the keys are no constants"] = 'if self.state[slot] then error("taken") end; SLEEP; self.state[slot] = LOOK[other]',
        ["the fields are inside a table"] = GAME_IS_FREE .. "local who = LOOK.game.leader; self.state.game.winner = who",
        ["the other has that name in another table"] = GAME_IS_FREE .. "local who = LOOK.winner or 'bo'; self.state.game.winner = who",
        ["another key leads to it"] = 'if self.state.seats[slot].n then error("taken") end; SLEEP; local n = LOOK.seats[other].n; self.state.seats[slot].n = n',
    } do
        check(`one wins if {name}, by {how}`, (string.gsub(body, "LOOK", look)), 1)
    end
    for name, body in {
        ["the write is made from that field"] = "assert(self.state.n < 9); SLEEP; self.state.n = LOOK.n + 1",
        ["a helper makes it"] = "assert(self.state.n < 9); SLEEP; bump(self, LOOK)",
        ["that field is tested"] = "assert(self.state.n < 9); SLEEP; if LOOK.n < 9 then self.state.n = 9 end",
        ["its key is no constant"] = "assert(not self.state[slot]); SLEEP; self.state[event.args.slot] = (LOOK[slot] or 0) + 1",
        ["it is inside a table"] = "assert(not self.state.seats[slot].n); SLEEP; local n = LOOK.seats[slot].n or 0; local seat = self.state.seats[slot]; seat.n = n + 1",
        ["a loop tests it"] = "assert(self.state.n < 9); SLEEP; for key, value in LOOK do if type(value) == 'number' then self.state[key] = value + 1 end end",
        ["the first look was at another field"] = "assert(LOOK.leader); SLEEP; self.state.winner = LOOK.leader",
        ["each round writes from other fields"] = "for _ = 1, 2 do self.state.winner = leader_of(LOOK) .. math.random(999); SLEEP end",
    } do
        check(`both are served if {name}, by {how}`, (string.gsub(body, "LOOK", look)), 2)
    end
end
