-- An avatar's second event asks a teller to read what its first event is paying.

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
function hall.ask_late()
    world.write("town:a", { add = { n = 1 } })
    world.send("desk:teller", "total")
    world.write("town:a", { add = { n = 1 } })
    world.write("town:a", { add = { n = 1 } })
end
function hall.write_and_ask() world.write("town:a", { add = { n = 1 } }); world.send("desk:teller", "total") end
function hall.call_and_ask() world.call("town:leaf", "bump"); world.send("desk:teller", "total") end
function hall.ask_through_a_callee() world.call("town:leaf", "relay") end
function hall.ask_through_a_timer() world.after(0, "ask") end
function hall.ask_through_a_spawn() world.spawn({ name = "kid", script = "kid" }) end
return hall
]]

local TELLER = [[
return { total = function(self) self.state.total = world.read("town:pot", { fresh = true }).state.n end }
]]

local LEAF = 'return { bump = function() end, relay = function() world.send("desk:teller", "total") end }'
local KID = 'return { _init = function() world.send("desk:teller", "total") end }'

local function pay_and_ask(hold: boolean?, ask: string, has_crash: boolean?)
    sim.deploy("hall", HALL)
    sim.deploy("teller", TELLER)
    sim.spawn("hall:it", { script = "hall" })
    sim.spawn("desk:teller", { script = "teller" })
    sim.spawn("town:pot", { state = { n = 0 } })
    sim.deploy("leaf", LEAF)
    sim.deploy("kid", KID)
    sim.spawn("town:leaf", { script = "leaf" })
    sim.spawn("town:a")
    sim.spawn("slow:bank")
    sim.slow("slow:bank", 200)
    sim.start("hall:it", "pay", { avatar = "ada", args = hold })
    sim.advance(50)
    if has_crash then
        sim.crash("hall:it")
    end
    sim.send("hall:it", ask, { avatar = "ada" })
    sim.advance(3000)
    expect(sim.get("desk:teller").state.total, 1)
end

test("an avatar's send waits for its earlier event that holds", function()
    pay_and_ask(true, "ask")
end)

test("so it does for one that keeps a reach", function()
    pay_and_ask(nil, "ask")
end)

test("so does the send of a handler that keeps a reach itself", function()
    pay_and_ask(nil, "ask_late")
end)

test("so it does after a failover", function()
    pay_and_ask(nil, "ask", true)
end)

for _, ask in { "write_and_ask", "call_and_ask", "ask_through_a_callee", "ask_through_a_timer", "ask_through_a_spawn" } do
    for _, has_crash in { false, true } do
        test(`so does {ask}{if has_crash then ", after a failover" else ""}`, function()
            pay_and_ask(nil, ask, has_crash)
        end)
    end
end
