--!strict
-- Each stall has a script of its own, in which the simulator has put its fruit's name.
local FRUIT = "$fruit"

local stall = {}

function stall.buy(self: Self, event: AvatarEvent): string
    local state, how = self.state, event.args.how
    if how == "bag" then
        world.trade({ with = event.avatar, take = { pence = state.price }, give = { [FRUIT] = 1, bag = 1 } })
    else
        world.trade({ with = event.avatar, take = { pence = state.price }, give = { [FRUIT] = 1 } })
    end
    state.book ..= `{event.args.number}:{state.price} `
    if how == "bag" then
        state.bags += 1
    elseif how == "emit" then
        world.emit("sold", {})
    elseif how == "note" or how == "note and fail" then
        world.send(state.warden, "note")
        world.after(1, "_tidy")
        assert(how == "note", "no bag")
        state.notes += 1
    elseif how == "sleep" then
        world.sleep(20)
    elseif how == "fail" then
        error("no bag")
    end
    return FRUIT
end

function stall._tidy() end

-- Ends in one turn, so it may pass a holder.
function stall.visit(self: Self): number
    self.state.visit += 1
    return self.state.visit
end

-- Lets go for its write, and keeps only its count.
function stall.ring(self: Self)
    world.write(self.state.warden, { add = { rung = 1 } })
    self.state.ring += 1
end

-- Only passes its callee's result on, which the client may get early.
function stall.relay(self: Self): number
    return world.call(self.state.warden, "visit")
end

-- Holds its object through two calls.
function stall.audit(self: Self): number
    local audits = self.state.audit
    world.call(self.state.warden, "visit")
    world.call(self.state.warden, "visit")
    self.state.audit = audits + 1
    return audits + 1
end

-- Changes one field deep in a state that may be large.
function stall.restack(self: Self): number
    local top = self.state.shelves[1]
    top.restack += 1
    return top.restack
end

return stall
