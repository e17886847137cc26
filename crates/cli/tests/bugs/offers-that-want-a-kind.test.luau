-- A kind in an offer's `want` stands for unique items that the shop chooses.

local SHOP, RING = "fair:shop", "creator/ring"

local function setup()
    sim.deploy(
        "shop",
        [[return {
            mint = function(_, event)
                local rings = {}
                for _ = 1, event.args do
                    rings[world.mint("ring", { properties = {} })] = 1
                end
                return rings
            end,
            trade = function(_, event) world.trade(event.args) end,
        }]]
    )
    sim.spawn(SHOP, { script = "shop" })
    sim.spawn("ada", { items = { coins = 50 } })
end

local function mint(count: number): Items
    return sim.send(SHOP, "mint", { args = count })
end

local function mint_one(): string
    return (assert(next(mint(1))))
end

local function trade(give: Items, take: Items, offer: SimOffer?)
    sim.send(SHOP, "trade", { avatar = "ada", args = { with = "ada", give = give, take = take }, offer = offer })
end

for _, stands in { false, true } do
    test(`a shop cannot pay for a trade-in with the item itself, under an offer that stands: {stands}`, function()
        setup()
        local old, new = mint_one(), mint_one()
        trade({ [old] = 1 }, {})
        local price: Items = { [old] = 1, coins = 50 }
        local offer: SimOffer = { give = price, want = { [RING] = 1 }, lasts_ms = if stands then 1000 else nil }
        expect_error("denied", trade, { [old] = 1 }, price, offer)
        expect(sim.get("ada").items, price)
        trade({ [new] = 1 }, price, offer)
        expect(sim.get("ada").items, { [new] = 1 })
    end)
end

test("an order for many of one kind is no consent to as many kinds", function()
    setup()
    local coin: Items = { coins = 1 }
    expect_error("limit", trade, mint(120), coin, { give = coin, want = { [RING] = 120 } })
    expect(sim.get("ada").items, { coins = 50 })
    trade(mint(100), coin, { give = coin, want = { [RING] = 100 } })
    local named = mint(120)
    trade(named, coin, { give = coin, want = named })
end)

test("a refusal names the item that the offer and the trade differ in", function()
    setup()
    local function refusal(offer: SimOffer): string?
        return string.match(expect_error("denied", trade, mint(1), { coins = 2 }, offer).message, ": (.*)")
    end
    expect(refusal({ give = { coins = 1 } }), "it gives too few coins")
    expect(refusal({ give = { coins = 2 }, want = { ring = 1 } }), "it wants more ring")
end)
