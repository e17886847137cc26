-- Each handler of `rival` is left waiting for its region's gate: with a claim, with a call back, or after a `conflict`.
local rival = {}
local book = world.store("book")
local LONG = { timeout_ms = 60000 }

local function beside(self, name)
    return `{string.split(self.id, ":")[1]}:{name}`
end

local function ask_gate(self)
    return world.call(beside(self, "gate"), "echo_once_open", nil, LONG)
end

local function count(self, field)
    self.state[field] = (self.state[field] or 0) + 1
end

function rival.begin(self, event)
    world.send(self.id, event.args)
end

-- Its rival waits behind the claim, and so finds no seat.
function rival.claims(self)
    local seats = self.state.seats
    count(self, "begun")
    world.after(50, "_wants_seat")
    ask_gate(self)
    self.state.seats = seats - 1
    count(self, "seated")
end

function rival._wants_seat(self)
    if self.state.seats > 0 then
        self.state.seats -= 1
        count(self, "seated")
    end
    count(self, "done")
end

function rival.claims_key_and_item(self)
    local copies, gems = book:get("copies") or 0, world.count(self.id, "gem")
    count(self, "begun")
    world.after(50, "_wants_key_and_item")
    ask_gate(self)
    book:set("copies", copies + 1)
    world.trade({ with = beside(self, "bank"), give = { gem = gems } })
end

function rival._wants_key_and_item(self)
    book:set("copies", (book:get("copies") or 0) + 1)
    self.state.found = { book:get("copies"), (world.count(self.id, "gem")) }
    count(self, "done")
end

-- The call back comes once the gate is open.
function rival.awaits_call_back(self)
    count(self, "begun")
    if self.state.prizes > 0 then
        world.call(beside(self, "bank"), "record_later", nil, LONG)
    end
    self.state.left = self.state.prizes
    count(self, "done")
end

function rival.record_later(self, event)
    world.call(beside(self, "gate"), "echo_once_open", nil, { timeout_ms = 60000, hold = false })
    world.call(event.from, "record", nil, LONG)
end

function rival.record(self)
    self.state.prizes -= 1
end

-- The call back itself waits for the gate.
function rival.is_called_back(self)
    if self.state.prizes > 0 then
        world.call(beside(self, "bank"), "record_now", nil, LONG)
    end
    self.state.left = self.state.prizes
    count(self, "done")
end

function rival.record_now(self, event)
    world.call(event.from, "record_slowly", nil, LONG)
end

function rival.record_slowly(self)
    local prizes = self.state.prizes
    count(self, "begun")
    ask_gate(self)
    self.state.prizes = prizes - 1
end

function rival._change_list(self)
    self.state.list[1] = 9
end

-- Returns the list as it was before its rival changed it.
local function meet_rival(self)
    local list = self.state.list
    self.state.first = list[1]
    world.after(10, "_change_list")
    world.sleep(500, { hold = false })
    return list
end

-- The error's words are saved, so a replay must get the same ones.
local function keep_error_and_wait(self, write)
    local _, problem = pcall(write)
    self.state.code, self.state.message = problem.code, problem.message
    world.trade({ with = beside(self, "bank"), give = { gem = 1 } })
    count(self, "begun")
    ask_gate(self)
    count(self, "done")
end

function rival.caught_lost_update(self)
    meet_rival(self)
    keep_error_and_wait(self, function()
        self.state.list = { 0 }
    end)
end

function rival.caught_old_table(self)
    local old = meet_rival(self)
    keep_error_and_wait(self, function()
        old[1] = 0
    end)
end

function rival.caught_in_builtin(self)
    local old = meet_rival(self)
    keep_error_and_wait(self, function()
        table.move({ 5 }, 1, 1, 1, old)
    end)
end

return rival
