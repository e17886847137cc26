-- An event that has only slept is in the log, since its client may have given up.

local function baked(crashes: boolean): number
    sim.deploy("oven", "return { bake = function(self) world.sleep(90000); self.state.baked += 1 end }")
    sim.spawn("hall:oven", { script = "oven", state = { baked = 0 } })
    expect_error("timeout", sim.send, "hall:oven", "bake")
    if crashes then
        sim.crash("hall:oven")
    end
    sim.advance(100000)
    return sim.get("hall:oven").state.baked
end

test("an event that sleeps past its deadline runs to its end", function()
    expect(baked(false), 1)
end)

test("it does so under a new owner too", function()
    expect(baked(true), 1)
end)
