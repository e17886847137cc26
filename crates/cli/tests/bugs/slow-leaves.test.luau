-- A rival's slow call to a leaf may delay a handler, and must not use up the time of that handler's own calls.

local function setup()
    sim.deploy("kitchen", [[return {
        bake = function() world.sleep(4000) end,
        pour = function() return "tea" end,
    }]])
    sim.deploy("cafe", [[
        local function serve(avatar)
            world.trade({ with = avatar, give = { [world.call("front:urn", "pour")] = 1 } })
        end
        return {
            bread = function() return world.call("back:oven", "bake", nil, { timeout_ms = 10000 }) end,
            treat = function(self, event) serve(event.avatar) end,
            book = function(self, event)
                world.trade({ with = event.avatar, take = { coins = 10 } })
                world.write("town:books", { add = { sales = 1 } })
                serve(event.avatar)
            end,
            brew = function(self, event)
                world.trade({ with = event.avatar, take = { coins = 10 } })
                world.sleep(100)
                serve(event.avatar)
            end,
        }
    ]])
    sim.spawn("back:oven", { script = "kitchen" })
    sim.spawn("front:urn", { script = "kitchen" })
    sim.spawn("town:books")
    sim.spawn("front:cafe", { script = "cafe", items = { tea = 1 } })
    sim.spawn("ada", { items = { coins = 10 } })
    sim.start("front:cafe", "bread")
    sim.advance(300)
end

local ORDER = { avatar = "ada", offer = { give = { coins = 10 } } }

for _, name in { "treat", "book", "brew" } do
    test(`{name} gets its tea from an idle urn while the oven bakes`, function()
        setup()
        sim.send("front:cafe", name, ORDER)
        expect(sim.get("ada").items.tea, 1)
    end)
end

test("an endless stream of slow calls does not keep a paid handler out", function()
    setup()
    sim.start("front:cafe", "brew", ORDER)
    for _ = 1, 25 do
        sim.advance(1000)
        sim.start("front:cafe", "bread")
    end
    expect(sim.get("ada").items, { tea = 1 })
end)
