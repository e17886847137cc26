local WINDOW = "fair:window"
local SWORD, COINS = { sword = 1 }, { coins = 30 }
local OFFERS: { [string]: SimOffer } = {
    ada = { give = SWORD, want = COINS, lasts_ms = 60000 },
    bo = { give = COINS, want = SWORD, lasts_ms = 60000 },
}
local FAIR: { Leg } = { { with = "ada", take = SWORD, give = COINS }, { with = "bo", take = COINS, give = SWORD } }

-- It lets every offer stand, and makes any trade that its creator asks for.
local DISHONEST = [[
    return {
        swap = function() return "waiting" end,
        trade = function(_, event) world.trade(event.args) end,
    }
]]

local function setup(source: string?)
    sim.deploy("window", source)
    sim.spawn(WINDOW, { script = "window" })
    sim.spawn("fair:fence")
    sim.spawn("ada", { items = { sword = 2 } })
    sim.spawn("bo", { items = { coins = 60 } })
end

local function offer(avatar: string): string
    local other = if avatar == "ada" then "bo" else "ada"
    return sim.send(WINDOW, "swap", { avatar = avatar, args = other, offer = OFFERS[avatar] })
end

local function expect_denied(legs: { Leg })
    expect_error("denied", sim.send, WINDOW, "trade", { args = legs })
end

local function expect_swapped(is_swapped: boolean)
    expect(sim.get("ada").items, if is_swapped then { sword = 1, coins = 30 } :: Items else { sword = 2 })
    expect(sim.get("bo").items, if is_swapped then { sword = 1, coins = 30 } :: Items else { coins = 60 })
    expect(sim.get(WINDOW).items, {})
end

test("swaps once both have offered, and holds nothing meanwhile", function()
    setup()
    expect(offer("ada"), "waiting")
    expect_swapped(false)
    sim.crash(WINDOW)
    expect(offer("bo"), "swapped")
    expect_swapped(true)
    expect({ sim.withdraw(WINDOW, "ada"), sim.withdraw(WINDOW, "bo") }, { false, false })
end)

test("an offer reserves nothing, and one whose event fails does not stand", function()
    setup()
    offer("ada")
    sim.transfer({ from = "ada", to = "fair:fence", give = { sword = 2 } })
    expect_error("insufficient", offer, "bo")
    expect(sim.get("bo").items, { coins = 60 })
    expect({ sim.withdraw(WINDOW, "ada"), sim.withdraw(WINDOW, "bo") }, { true, false })
end)

test("a dishonest window can make only the swap that both agreed to, and only once", function()
    setup(DISHONEST)
    offer("ada")
    expect_denied(FAIR)
    offer("bo")
    expect_denied({ { with = "ada", take = SWORD } })
    expect_denied({ FAIR[1], { with = "bo", take = { coins = 60 }, give = SWORD } })
    expect_denied({ FAIR[1], { with = "bo", take = COINS }, { with = "fair:fence", give = SWORD } })
    expect_denied({ FAIR[1], FAIR[2], FAIR[1], FAIR[2] })
    expect_error("insufficient", sim.send, WINDOW, "trade", { args = { FAIR[1] } })
    expect_swapped(false)
    sim.send(WINDOW, "trade", { args = FAIR })
    expect_denied(FAIR)
    expect_swapped(true)
end)

test("a dishonest window cannot use an offer that has ended", function()
    setup(DISHONEST)
    offer("ada")
    sim.advance(60000)
    offer("bo")
    expect_denied(FAIR)
    expect(sim.withdraw(WINDOW, "ada"), false)
    expect_swapped(false)
end)

for ms, is_in_time in { [0] = true, [100] = true, [150] = true, [600] = false } do
    test(`a withdrawal {ms} ms into the trade says truly which came first`, function()
        setup(DISHONEST)
        offer("ada")
        offer("bo")
        sim.slow("bo", 200)
        local trade = sim.start(WINDOW, "trade", { args = FAIR })
        sim.advance(ms)
        expect(sim.withdraw(WINDOW, "ada"), is_in_time)
        expect((pcall(sim.wait, trade)), not is_in_time)
        sim.crash(WINDOW)
        expect_denied(FAIR)
        expect_swapped(not is_in_time)
    end)
end

test("unique items cross the window with their properties", function()
    setup()
    sim.deploy(
        "maker",
        [[return { make = function(_, event)
            local ring = world.mint("ring", { properties = { made_for = event.avatar } })
            world.trade({ with = event.avatar, give = { [ring] = 1 } })
            return ring
        end }]]
    )
    sim.spawn("fair:maker", { script = "maker" })
    local adas, bos = sim.send("fair:maker", "make", { avatar = "ada" }), sim.send("fair:maker", "make", { avatar = "bo" })
    local function offer_ring(avatar: string, ring: string, other: string): string
        local terms = { give = { [ring] = 1 }, want = { ["creator/ring"] = 1 }, lasts_ms = 60000 }
        return sim.send(WINDOW, "swap", { avatar = avatar, args = other, offer = terms })
    end
    expect({ offer_ring("ada", adas, "bo"), offer_ring("bo", bos, "ada") }, { "waiting", "swapped" })
    expect(sim.get("ada").properties, { [bos] = { made_for = "bo" } })
    expect(sim.get("bo").properties, { [adas] = { made_for = "ada" } })
    expect(sim.get(WINDOW).items, {})
end)
