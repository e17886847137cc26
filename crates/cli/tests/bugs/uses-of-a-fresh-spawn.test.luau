-- A handler can trade with, count and read an object that it has just spawned.

local function case(name, line)
    test(name, function()
        sim.deploy("boss", string.format([[
            return { drop = function(self)
                local chest = world.spawn({ name = "chest" })
                %s
                return chest
            end }
        ]], line))
        sim.spawn("cave:boss", { script = "boss", items = { gem = 3 } })
        expect(sim.send("cave:boss", "drop"), "cave:chest")
    end)
end

case("a trade", "world.trade({ with = chest, give = { gem = 1 } })")
case("its items", "world.items(chest)")
case("a second trade", "for _ = 1, 2 do world.trade({ with = chest, give = { gem = 1 } }) end")
case("a count", 'world.count(chest, "gem")')
case("read_all", "world.read_all({ chest })")
case("control: a trade after a sleep", "world.sleep(0) world.trade({ with = chest, give = { gem = 1 } })")

test("a view of it has its own version, which is newer than any earlier object's of that name", function()
    sim.deploy("garden", [[return {
        pick = function() world.destroy() end,
        plant = function()
            local id = world.spawn({ name = "rose", script = "garden", state = { height = 8 } })
            local view = world.read(id)
            return { view.version, world.write(id, { set = { height = view.state.height / 2 }, if_version = view.version }) }
        end }]])
    sim.spawn("r:garden", { script = "garden" })
    local first = sim.send("r:garden", "plant")
    sim.send("r:rose", "pick")
    assert(sim.send("r:garden", "plant")[1] > first[2], "its version went back")
    expect(sim.get("r:rose").state.height, 4)
end)

test(
    "a first trade that fails undoes its turn, though one of its parties was spawned there",
    require("./known_bug")(1314, "the failed sale is counted", function()
        sim.deploy("shop", [[return { buy = function(self, event)
            self.state.sold += 1
            local chest = world.spawn({ name = "chest" })
            world.trade({ { with = event.avatar, take = { coins = 10 } }, { with = chest, give = { gem = 1 } } })
        end }]])
        sim.spawn("mall:shop", { script = "shop", state = { sold = 0 }, items = { gem = 1 } })
        sim.spawn("ada", { items = { coins = 3 } })
        expect_error("insufficient", sim.send, "mall:shop", "buy", { avatar = "ada", offer = { give = { coins = 10 } } })
        assert(sim.get("mall:shop").state.sold == 0, "the failed sale is counted")
    end)
)
