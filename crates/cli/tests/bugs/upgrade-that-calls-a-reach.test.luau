-- A callee's `_upgrade` calls back while its caller is half done.

local known_bug = require("./known_bug")

local HALL = [[
local hall = {}
function hall.register(self) self.state.count += 1; return self.state.count end
function hall.rival() world.write("slow:bank", { add = { n = 1 } }); world.write("slow:bank", { add = { n = 1 } }) end
function hall.feed(self)
    local count = self.state.count
    world.write("slow:bank", { add = { n = 1 } })
    local number = world.call("yard:pet", "number")
    self.state.last = count
    return number
end
return hall
]]

local UPGRADED_PET = [[
local pet = { state_version = 2 }
function pet._upgrade(self) self.state.number = world.call("hall:it", "register") end
function pet.number(self) return self.state.number end
return pet
]]

local function feed_during_a_deploy(has_rival: boolean)
    sim.deploy("hall", HALL)
    sim.deploy("pet", "return { number = function() return 0 end }")
    sim.spawn("hall:it", { script = "hall", state = { count = 0 } })
    sim.spawn("yard:pet", { script = "pet" })
    sim.spawn("slow:bank")
    sim.send("yard:pet", "number")
    sim.slow("slow:bank", 200)
    if has_rival then
        sim.start("hall:it", "rival")
        sim.advance(5)
    end
    local feeding = sim.start("hall:it", "feed")
    sim.advance(20)
    sim.deploy("pet", UPGRADED_PET)
    expect(sim.wait(feeding), 1)
end

test("the call back runs inside a handler that is alone", function()
    feed_during_a_deploy(false)
end)

test("so it does inside one that overlaps another", known_bug(9100, "in a circle of calls", function()
    feed_during_a_deploy(true)
end))
