-- An event that has only slept is in no log, and relies on its client to send it again.

local known_bug = require("./known_bug")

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

test("it does so under a new owner too", known_bug(567, "expected 1, got 0", function()
    expect(baked(true), 1)
end))
