-- A booth that is made, upgraded and removed while it pays. `lifetimes.rs` sets the version.
local VERSION = 1
local booth = { state_version = VERSION }
local PATIENT = { timeout_ms = 60000 }

local function fit(self: any)
    assert((self.state.shape or 1) == VERSION, "code of another version")
end

local function pay(self: any)
    fit(self)
    self.state.open += 1
    world.call(self.state.bank, "note", "debits", PATIENT)
    fit(self)
    world.write(self.state.till, { add = { credits = 1 } }, PATIENT)
    self.state.open -= 1
end

local function start(self: any, name: string)
    -- No outage may reach this `pcall`, and no try may write again.
    local has_written = pcall(world.write, self.state.till, { add = { [`{name} of {self.state.life}`] = 1 } })
    world.sleep(5, { hold = true })
    assert(has_written, "it saw an outage")
    self.state.shape = VERSION
end

function booth._init(self: any)
    start(self, "init")
end

function booth._upgrade(self: any, event: any)
    assert(self.state.open == 0, "an older handler is unfinished")
    start(self, `upgrade {event.args.to}`)
end

booth.pay = pay

function booth.close(self: any)
    world.destroy()
    pay(self)
end

function booth.close_from_inside(self: any)
    world.call(self.state.bank, "call_back", "vanish", PATIENT)
    pay(self)
end

function booth.vanish()
    world.destroy()
end

function booth.nap(self: any)
    self.state.open += 1
    world.sleep(700)
    fit(self)
    self.state.open -= 1
end

function booth.look(self: any): number
    fit(self)
    return VERSION
end

function booth.hear(self: any)
    fit(self)
    world.send(self.state.bank, "note", "heard")
end

function booth.tell(self: any, event: any)
    self.state.told += 1
    world.send(event.args, "hear")
end

function booth.note(self: any, event: any)
    self.state[event.args] += 1
end

function booth.call_back(_self: any, event: any)
    pcall(world.call, event.from, event.args, nil, PATIENT)
end

return booth
