-- Two shops call each other. One caller has used nothing and lets the other's call in, which then destroys its shop.

local SOURCE = [[return {
    visit = function(self, event)
        world.call("west:shop", "greet")
        for _ = 1, 2 do
            world.call("town:clerk", "note")
        end
        return "visited"
    end,
    evict = function(self)
        self.state.n += 1
        pcall(world.call, "east:shop", "close", nil, { timeout_ms = 800 })
        self.state.n += 1
    end,
    greet = function(self) self.state.n += 1; world.write("town:clerk", { add = { n = 1 } }) end,
    close = function(self)
        self.state.n += 1
        pcall(world.write, "town:clerk", { add = { n = 1 } })
        world.destroy()
    end,
    note = function(self) self.state.n += 1 end }]]

test("the caller ends, and then its shop goes", function()
    sim.deploy("shop", SOURCE)
    for _, id in { "east:shop", "west:shop", "town:clerk" } do
        sim.spawn(id, { script = "shop", state = { n = 0 } })
    end
    sim.slow("east:shop", 20)
    sim.slow("west:shop", 20)
    local visit, evict = sim.start("east:shop", "visit"), sim.start("west:shop", "evict")
    expect(sim.wait(visit), "visited")
    sim.wait(evict)
    expect({ sim.get("town:clerk").state.n, sim.get("west:shop").state.n }, { 4, 3 })
end)
