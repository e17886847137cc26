-- 60 visitors come to a door, 10 ms apart and 40 ms away. It counts each one's keys, waits for it, and sets a field.

local known_bug = require("./known_bug")

local KEY = 'assert(world.count(event.avatar, "key") > 0)'
local WRITE = "world.write(event.avatar, { add = { visits = 1 } })"

local function rush(code: string)
    sim.deploy("door", `return \{ greet = function() end, touch = function(self, event) {code}; world.emit("in") end }`)
    sim.spawn("near:door", { script = "door" })
    sim.spawn("near:switch", { state = { on = true } })
    for number = 1, 60 do
        sim.spawn(`sea:visitor{number}`, { script = "door", items = { key = 1 } })
    end
    sim.slow("sea:visitor1", 40)
    for number = 1, 60 do
        sim.start("near:door", "touch", { avatar = `sea:visitor{number}` })
        sim.advance(10)
    end
    sim.advance(500)
    local served = #sim.emits("near:door")
    assert(served == 60, `only {served} were served`)
end

test("visitors go side by side through a door that writes to them", function()
    rush(`{KEY}; {WRITE}; self.state.open = true`)
end)

test("and through one that calls them", function()
    rush(`{KEY}; world.call(event.avatar, "greet"); self.state.last = event.avatar`)
end)

test("and through one that reads a switch", known_bug(536, "were served", function()
    rush(`assert(world.read("near:switch").state.on); {WRITE}; self.state.open = true`)
end))
