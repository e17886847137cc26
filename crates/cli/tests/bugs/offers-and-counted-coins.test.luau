-- An offer does not spend coins that a rival has counted on.

local GUILD = [[
local guild = {}

function guild.hire(self)
    if world.count(self.id, "coins") < 10 then
        return "too poor"
    end
    world.call("c:agent", "send_guard")
    world.trade({ with = "c:agent", give = { coins = 10 } })
    return "hired and paid"
end

function guild.buy_by_trade()
    world.trade({ with = "b:stall", give = { coins = 10 } })
end

function guild.buy_by_offer()
    world.call("b:stall", "sell", nil, { offer = { give = { coins = 10 } } })
end

function guild.sell(_, event)
    world.trade({ with = event.from, take = { coins = 10 } })
end

function guild.send_guard() end

return guild
]]

local function hire_beside(rival)
    sim.deploy("guild", GUILD)
    for _, id in { "a:guild", "b:stall", "c:agent" } do
        sim.spawn(id, { script = "guild", items = if id == "a:guild" then { coins = 10 } else nil })
        sim.send(id, "send_guard")
    end
    sim.slow("c:agent", 200)
    local hire = sim.start("a:guild", "hire")
    sim.advance(30)
    pcall(sim.send, "a:guild", rival)
    local ok, answer = pcall(sim.wait, hire)
    return if ok then answer else answer.code
end

test("control: a rival's trade waits for the count", function()
    expect(hire_beside("buy_by_trade"), "hired and paid")
end)

test("a rival's offer waits for the count", function()
    expect(hire_beside("buy_by_offer"), "hired and paid")
end)
