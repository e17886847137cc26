local SHOP, LANDLORD = "market:shop", "manor:landlord"

local function setup()
    sim.spawn(SHOP, { script = "consignment", state = { landlord = LANDLORD }, items = { apple = 2 } })
    sim.spawn(LANDLORD, { creator = "landlord" })
    sim.spawn("ada", { items = { coins = 20 } })
end

local function buy()
    local offer = { give = { coins = 10 }, want = { apple = 1 } }
    return sim.send(SHOP, "buy", { avatar = "ada", offer = offer })
end

local function expect_two_sales_settled()
    sim.heal()
    sim.advance(30000)
    expect(sim.get("ada").items, { apple = 2 })
    expect(sim.get(SHOP).items, { coins = 18 })
    expect(sim.get(LANDLORD).items, { coins = 2 })
    expect(sim.failed(SHOP), {})
end

test("sells at once while the landlord is cut off, and pays later", function()
    setup()
    sim.cut(LANDLORD)
    for _ = 1, 2 do
        local began = sim.now()
        expect(buy(), "enjoy")
        expect(sim.now() - began < 100, true)
        sim.advance(5000)
    end
    expect(sim.get(LANDLORD).items, {})
    expect_two_sales_settled()
end)

for _, ms in { 0, 50, 100, 150, 200 } do
    test(`pays once if the shop crashes {ms} ms into a payment`, function()
        setup()
        sim.slow(LANDLORD, 100)
        buy()
        sim.advance(ms)
        sim.crash(SHOP)
        buy()
        expect_two_sales_settled()
    end)
end
