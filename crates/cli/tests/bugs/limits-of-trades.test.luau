-- What a trade or a burn is refused, and what it is not.

local SHOP = [[
local shop = {}
function shop.forge(self, event)
    for _ = 1, event.args do
        world.mint("sword", { properties = { story = string.rep("a", 1000) } })
    end
end
function shop.swap(self, event)
    world.trade({ with = event.avatar, take = event.offer.give, give = event.offer.want }, { timeout_ms = 20000 })
end
function shop.list() end
function shop.buy_up()
    world.trade({ { with = "ada", take = world.offer("ada").give }, { with = "bo", take = world.offer("bo").give } })
end
function shop.give(self, event)
    world.trade({ with = event.args, give = { ["creator/gem"] = 1 } })
end
function shop.burn()
    world.burn("creator/gem")
end
function shop.vanish()
    world.destroy()
end
function shop.give_and_burn(self, event)
    world.trade({ with = event.avatar, give = { ["creator/gem"] = 1 } })
    local ok, problem = pcall(world.burn, "creator/gem", event.args)
    return if ok then "burned" else problem.code
end
return shop
]]

local GEM = "creator/gem"

local function setup(items)
    sim.deploy("shop", SHOP)
    sim.spawn("town:shop", { script = "shop", items = items })
    sim.spawn("ada", { items = { coins = 20 } })
    sim.spawn("bo")
end

local function arm(avatar, rounds, count)
    for _ = 1, rounds do
        sim.send("town:shop", "forge", { args = count })
    end
    local swords = sim.get("town:shop").items
    sim.transfer({ from = "town:shop", to = avatar, give = swords })
    return { avatar = avatar, offer = { give = swords } }
end

test("the properties of what a trade takes count towards its own object's inventory", function()
    setup()
    sim.spawn("city:bank", { script = "shop" })
    sim.send("city:bank", "swap", arm("ada", 8, 50))
    expect_error("limit", sim.send, "city:bank", "swap", arm("bo", 8, 50))
end)

test("they count for deposits that go side by side too", function()
    setup()
    sim.spawn("city:bank", { script = "shop" })
    local ada, bo = arm("ada", 8, 50), arm("bo", 8, 50)
    local first, second = sim.start("city:bank", "swap", ada), sim.start("city:bank", "swap", bo)
    expect((pcall(sim.wait, first)) ~= (pcall(sim.wait, second)), true)
end)

test("no two legs take one unique item", function()
    setup()
    local offer = { give = arm("ada", 1, 1).offer.give, lasts_ms = 60000 }
    sim.send("town:shop", "list", { avatar = "ada", offer = offer })
    sim.send("town:shop", "list", { avatar = "bo", offer = offer })
    expect_error("invalid", sim.send, "town:shop", "buy_up")
end)

test("a full inventory can sell kinds for a new one", function()
    setup({ coins = 1 })
    local cards = {}
    for number = 1, 6000 do
        cards[`card{number}`] = 1
    end
    sim.spawn("cy", { items = cards })
    sim.send("town:shop", "swap", { avatar = "cy", offer = { give = { card1 = 1 }, want = { coins = 1 } } })
    expect(sim.get("cy").items.coins, 1)
end)

test("a rival does not renew a standing offer", function()
    setup()
    sim.cut("ada")
    local bid = sim.start("town:shop", "swap", { avatar = "ada", offer = { give = { coins = 10 }, lasts_ms = 1000 } })
    sim.advance(2500)
    sim.write("town:shop", { set = { sign = "open" } })
    sim.heal()
    expect_error("denied", sim.wait, bid)
end)

test("a gift goes on when a rival's gift has used the offer up", function()
    setup({ [GEM] = 2 })
    local offer = { give = { coins = 5 }, want = { [GEM] = 1 }, lasts_ms = 60000 }
    sim.send("town:shop", "list", { avatar = "ada", offer = offer })
    sim.slow("ada", 40)
    local first, second = sim.start("town:shop", "give", { args = "ada" }), sim.start("town:shop", "give", { args = "ada" })
    sim.wait(first)
    sim.wait(second)
    expect(sim.get("ada").items, { coins = 20, [GEM] = 2 })
end)

test("a burn finds what an answered trade has brought", function()
    setup({ [GEM] = 1 })
    sim.spawn("hut:stove", { script = "shop" })
    sim.slow("hut:stove", 80)
    sim.send("town:shop", "give", { args = "hut:stove" })
    sim.send("hut:stove", "burn")
    expect(sim.get("hut:stove").items, {})
end)

test("a rival's draft keeps nothing from a burn", function()
    setup({ [GEM] = 2 })
    sim.slow("bo", 80)
    local first = sim.start("town:shop", "give_and_burn", { avatar = "ada", args = 1 })
    local second = sim.start("town:shop", "give_and_burn", { avatar = "bo", args = 1 })
    expect(sim.wait(first), "burned")
    expect_error("insufficient", sim.wait, second)
end)

test("a burn of what its own trade has given away is insufficient", function()
    setup({ [GEM] = 2 })
    expect(sim.send("town:shop", "give_and_burn", { avatar = "ada", args = 2 }), "insufficient")
end)
