-- A count of an object ends, though the counter's own object keeps trading that item with it.

local function look(count, pay)
    sim.deploy("payer", string.format([[return {
        pay = function() world.trade({ with = "ada", give = { coins = 1 } }) end,
        look = function(self) local ok, got = pcall(function() %s end); return if ok then "counted" else got.code end,
    }]], count))
    sim.spawn("bank:payer", { script = "payer", items = { coins = 10000 } })
    sim.spawn("ada")
    sim.slow("ada", 40)
    local pending
    for tick = 1, 130 do
        pay()
        sim.advance(30)
        pending = if tick == 20 then sim.start("bank:payer", "look") else pending
    end
    -- The trades stop here, which would let any count through.
    local stopped = sim.now()
    return { sim.wait(pending), sim.now() - stopped < 10 }
end

for name, count in {
    ["a count"] = 'world.count("ada", "coins")',
    ["a fresh count"] = 'world.count("ada", "coins", { fresh = true })',
    ["a list of items"] = 'world.items("ada")',
} do
    test(`{name} returns beside a trade every 30 ms`, function()
        local payments = {}
        expect(look(count, function()
            table.insert(payments, sim.start("bank:payer", "pay"))
        end), { "counted", true })
        for _, payment in payments do
            sim.wait(payment)
        end
    end)
end

local AFTER_AN_EFFECT = 'world.write(self.id, { add = { n = 1 } }); world.count("ada", "coins"); world.trade({ with = "ada", give = { coins = 1 } })'

-- Every payment must succeed.
local function look_beside_payments(count)
    local payments = {}
    local answer = look(count, function()
        table.insert(payments, sim.start("bank:payer", "pay"))
    end)
    for _, payment in payments do
        sim.wait(payment)
    end
    return answer
end

for name, count in {
    ["a count"] = 'world.count("ada", "coins")',
    ["a fresh count"] = 'world.count("ada", "coins", { fresh = true })',
    ["a list of items"] = 'world.items("ada")',
} do
    for ending, rest in { ["returns"] = "", ["and a trade return"] = 'world.trade({ with = "ada", give = { coins = 1 } })' } do
        test(`after an effect, {name} {ending} beside a trade every 30 ms`, function()
            local code = `world.write(self.id, \{ add = \{ n = 1 } }); {count}; {rest}`
            expect(look_beside_payments(code), { "counted", true })
        end)
    end
end

test("a count after an effect ends within its timeout", function()
    local timed = `local began = world.now(); local ok, got = pcall(function() {AFTER_AN_EFFECT} end); `
        .. 'assert(ok or got.code == "timeout"); assert(world.now() - began <= 2050)'
    expect(look_beside_payments(timed), { "counted", true })
end)

test("a count takes a few round trips, though its own object never stops paying the target", function()
    sim.deploy("payer", [[return { sell = function() world.trade({ with = "toll:fees", give = { coins = 1 } }) end,
        fees = function() return (world.count("toll:fees", "coins")) end }]])
    sim.spawn("mall:payer", { script = "payer", items = { coins = 9999 } })
    sim.spawn("toll:fees")
    sim.slow("toll:fees", 80)
    sim.slow("mall:payer", 80)
    local counts = {}
    for at = 1, 600 do
        sim.start("mall:payer", "sell")
        sim.advance(8)
        if at == 50 or at == 200 then
            counts[at] = sim.start("mall:payer", "fees")
        end
    end
    for at, count in counts do
        local coins = sim.wait(count)
        assert(coins > at - 50 and coins < at + 200, `the count after {at} sales found {coins}`)
    end
end)
