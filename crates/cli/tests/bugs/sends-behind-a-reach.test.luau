-- An avatar's second event asks a teller to read what its first event is paying.

local known_bug = require("./known_bug")

local HALL = [[
local hall = {}
function hall.pay(_, event)
    world.write("slow:bank", { add = { n = 1 } }, { hold = event.args })
    for _ = 1, 4 do
        world.write("slow:bank", { add = { n = 1 } })
    end
    world.write("town:pot", { add = { n = 1 } })
    world.write("slow:bank", { add = { n = 1 } })
end
function hall.ask() world.send("desk:teller", "total") end
return hall
]]

local TELLER = [[
return { total = function(self) self.state.total = world.read("town:pot", { fresh = true }).state.n end }
]]

local function pay_and_ask(hold: boolean?)
    sim.deploy("hall", HALL)
    sim.deploy("teller", TELLER)
    sim.spawn("hall:it", { script = "hall" })
    sim.spawn("desk:teller", { script = "teller" })
    sim.spawn("town:pot", { state = { n = 0 } })
    sim.spawn("slow:bank")
    sim.slow("slow:bank", 200)
    sim.start("hall:it", "pay", { avatar = "ada", args = hold })
    sim.advance(50)
    sim.send("hall:it", "ask", { avatar = "ada" })
    sim.advance(3000)
    expect(sim.get("desk:teller").state.total, 1)
end

test("an avatar's send waits for its earlier event that holds", function()
    pay_and_ask(true)
end)

test("so it does for one that keeps a reach", known_bug(9101, "expected 1, got 0", function()
    pay_and_ask(nil)
end))
