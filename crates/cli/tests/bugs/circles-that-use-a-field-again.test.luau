-- Two shops each change a field, call the other, and use that field again.

local SHOP = [[return {
    visit = function(self, event)
        self.state.visits += 1
        local is_answered = pcall(world.call, event.args, "greet", nil, { timeout_ms = 1000 })
        self.state.visits += 1
        return is_answered
    end,
    greet = function(self) self.state.visits += 1 end }]]

local function visit_each_other(gap_ms: number): boolean
    sim.deploy("shop", SHOP)
    local ids, pending = { "east:shop", "west:shop" }, {}
    for _, id in ids do
        sim.spawn(id, { script = "shop", state = { visits = 0 } })
        sim.slow(id, 20)
    end
    for at, id in ids do
        pending[at] = sim.start(id, "visit", { args = ids[3 - at] })
        sim.advance(gap_ms)
    end
    local first, second = sim.wait(pending[1]), sim.wait(pending[2])
    return first and second
end

test("shops that call each other in turn are both answered", function()
    assert(visit_each_other(500))
end)

test("shops that call each other at once are both answered", function()
    assert(visit_each_other(0), "a call stood still until its timeout")
end)
