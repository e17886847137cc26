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
function hall.feed_and_report(self)
    local title = `{self.state.title} {self.state.count}`
    world.write("slow:bank", { add = { n = 1 } })
    world.call("yard:pet", "number")
    world.write("slow:bank", { add = { n = 1 } })
    self.state.report = title
end
function hall.overwrite(self)
    local count = self.state.count
    world.write("slow:bank", { add = { n = 1 } })
    world.call("yard:pet", "number")
    self.state.count = count + 10
end
return hall
]]

local UPGRADED_PET = [[
local pet = { state_version = 2 }
function pet._upgrade(self) self.state.number = world.call("hall:it", "register") end
function pet.number(self) return self.state.number end
return pet
]]

local TWICE_UPGRADED_PET = UPGRADED_PET:gsub("self.state.number = ", 'world.write("hall:it", { add = { count = 1 } }); %0')

-- Starts the hall's handlers 5 ms apart, and then deploys.
local function deploy_during(names: { string }, pet: string?): { any }
    sim.deploy("hall", HALL)
    sim.deploy("pet", "return { number = function() return 0 end }")
    sim.spawn("hall:it", { script = "hall", state = { count = 0 } })
    sim.spawn("yard:pet", { script = "pet" })
    sim.spawn("slow:bank")
    sim.send("yard:pet", "number")
    sim.slow("slow:bank", 200)
    local pending = {}
    for at, name in names do
        pending[at] = sim.start("hall:it", name)
        sim.advance(5)
    end
    sim.advance(15)
    sim.deploy("pet", pet or UPGRADED_PET)
    return pending
end

test("the call back runs inside a handler that is alone", function()
    expect(sim.wait(deploy_during({ "feed" })[1]), 1)
end)

test("so it does inside one that overlaps another", function()
    expect(sim.wait(deploy_during({ "rival", "feed" })[2]), 1)
    expect(sim.get("hall:it").state, { count = 1, last = 0 })
end)

test("so do a write and a call back, one after the other", function()
    expect(sim.wait(deploy_during({ "rival", "feed" }, TWICE_UPGRADED_PET)[2]), 2)
end)

test("what its caller had read before it held stays guarded", function()
    local feeding = deploy_during({ "rival", "feed_and_report" })[2]
    while sim.get("hall:it").state.count == 0 do
        sim.advance(10)
    end
    sim.write("hall:it", { set = { title = "new" } })
    local since = sim.now()
    sim.wait(feeding)
    assert(sim.now() - since < 100, "the write has passed a handler that had read its field")
end)

test("its caller overwrites the call back's change no more than a holder does", function()
    local ok, error = pcall(sim.wait, deploy_during({ "rival", "overwrite" })[2])
    assert(not ok and error.code == "conflict", "the overwrite is not refused")
    expect(sim.get("hall:it").state.count, 1)
end)

test("beside a later handler that has missed the call back's change, the upgrade still applies once", function()
    for _, pending in deploy_during({ "rival", "feed", "feed" }) do
        pcall(sim.wait, pending)
    end
    expect(sim.send("yard:pet", "number"), 1)
    expect(sim.get("hall:it").state.count, 1)
end)

test("and its caller finishes", known_bug(9100, "in a circle of calls", function()
    expect(sim.wait(deploy_during({ "rival", "feed", "feed" })[2]), 1)
end))
