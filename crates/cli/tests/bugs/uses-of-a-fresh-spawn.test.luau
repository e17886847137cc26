-- A handler can trade with, count and read an object that it has just spawned.

local known_bug = require("./known_bug")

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

test("a view of it shows what its _init has done, once the shard has that script", function()
    sim.deploy("chest", [[return { _init = function(self) self.state.loot = 7 end }]])
    sim.deploy("boss", [[return {
        drop = function() return world.read(world.spawn({ name = "chest", script = "chest" })).state.loot end,
    }]])
    sim.spawn("cave:boss", { script = "boss" })
    sim.spawn("cave:first", { script = "chest" })
    expect(sim.send("cave:boss", "drop"), 7)
end)

local function open_shop(gems: number)
    sim.deploy("chest", [[return { _init = function(self) self.state.found = world.count(self.id, "gem") end }]])
    sim.deploy("shop", [[return {
        buy = function(self, event)
            self.state.sold += 1
            local chest = world.spawn({ name = `chest{self.state.sold}`, script = "chest" })
            world.trade({ { with = event.avatar, take = { coins = 10 } }, { with = chest, give = { gem = 1 } } })
            assert(event.args ~= "regret", "regret")
        end,
        branch = function(self, event)
            self.state.sold += 1
            local box = world.spawn({ name = "box" })
            local function sell()
                world.trade({ { with = event.avatar, take = { coins = 10 } }, { with = box, give = { gem = 1 } } })
            end
            world.all({ sell, function()
                if event.args == "sleep" then
                    world.sleep(1, { hold = true })
                elseif event.args == "late sleep" then
                    world.read("far:sign", { fresh = true })
                    world.sleep(1, { hold = true })
                elseif event.args == "gift" then
                    world.trade({ with = box, give = { gem = 1 } })
                elseif event.args == "look" then
                    world.read(box)
                end
            end })
        end,
        fill = function(self, event)
            self.state.sold += 1
            pcall(world.spawn, { name = "box" })
            world.trade({ { with = event.avatar, take = { coins = 10 } }, { with = "mall:box", give = { gem = 1 } } })
        end,
        hide = function(self, event)
            self.state.sold += 1
            local give = { gem = event.args.gems }
            for kind = 1, event.args.kinds or 0 do
                give[world.mint(`kind{kind}`)] = 1
            end
            world.trade({ with = world.spawn({ name = "box" }), give = give })
        end,
        forge = function(_, event)
            local sword = world.mint("sword", { properties = { edge = 7 } })
            world.trade({ with = event.avatar, give = { [sword] = 1 } })
            return sword
        end,
        wrap = function(_, event)
            local box, sword = world.spawn({ name = "box" }), event.offer.give
            world.trade({ { with = box, give = sword }, { with = event.avatar, take = sword } })
            return (world.item(box, (next(sword))))
        end,
    }]])
    sim.spawn("mall:shop", { script = "shop", state = { sold = 0 }, items = { gem = gems } })
end

local function paying(avatar: string, args: string?)
    return { avatar = avatar, args = args, offer = { give = { coins = 10 } } }
end

local function expect_no_sale(spawn: string)
    expect({ sim.get("mall:shop").state.sold, sim.get("mall:shop").items.gem }, { 0, 1 })
    expect_error("not_found", sim.get, spawn)
    expect(#sim.failed("mall:shop"), 0)
end

test("a first trade that fails undoes its turn, though one of its parties was spawned there", function()
    open_shop(1)
    sim.spawn("ada", { items = { coins = 3 } })
    expect_error("insufficient", sim.send, "mall:shop", "buy", paying("ada"))
    expect_no_sale("mall:chest1")
end)

test("so does one inside world.all", function()
    open_shop(1)
    sim.spawn("ada", { items = { coins = 3 } })
    expect_error("insufficient", sim.send, "mall:shop", "branch", paying("ada"))
    expect_no_sale("mall:box")
end)

for _, other in { "nothing", "sleep", "late sleep", "gift", "look" } do
    for _, crash_ms in { 1, 45, 1000 } do
        test(`such a trade applies once beside a branch's {other}, with a crash after {crash_ms} ms`, function()
            open_shop(2)
            sim.spawn("ada", { items = { coins = 20 } })
            sim.spawn("far:sign")
            sim.slow("ada", 30)
            local sale = sim.start("mall:shop", "branch", paying("ada", other))
            sim.advance(crash_ms)
            sim.crash("mall:shop")
            sim.wait(sale)
            expect({ sim.get("ada").items.coins, sim.get("mall:box").items.gem }, { 10, if other == "gift" then 2 else 1 })
        end)
    end
end

test("an error after such a trade undoes it", function()
    open_shop(1)
    sim.spawn("ada", { items = { coins = 10 } })
    expect_error("script_error", sim.send, "mall:shop", "buy", paying("ada", "regret"))
    expect_no_sale("mall:chest1")
    expect(sim.get("ada").items.coins, 10)
end)

test("a trade with only a spawn undoes its turn too", function()
    open_shop(1)
    expect_error("insufficient", sim.send, "mall:shop", "hide", { args = { gems = 2 } })
    expect_no_sale("mall:box")
end)

test("a unique item keeps its properties on its way into a spawn", function()
    open_shop(1)
    sim.spawn("ada")
    local sword = sim.send("mall:shop", "forge", { avatar = "ada" })
    local wrapped = sim.send("mall:shop", "wrap", { avatar = "ada", offer = { give = { [sword] = 1 } } })
    expect(wrapped.properties, { edge = 7 })
end)

test("a rival may make the party while the trade waits", function()
    open_shop(2)
    sim.spawn("ada", { items = { coins = 10 } })
    sim.spawn("bo", { items = { coins = 10 } })
    sim.slow("ada", 100)
    local first = sim.start("mall:shop", "fill", paying("ada"))
    sim.send("mall:shop", "fill", paying("bo"))
    sim.wait(first)
    expect(sim.get("mall:box").items, { gem = 2 })
end)

for _, crash_ms in { 1, 12, 22, 25, 45, 70, 1000 } do
    test(`each buyer who pays gets one full chest, with a crash after {crash_ms} ms`, function()
        open_shop(10)
        local sales = {}
        for buyer = 1, 6 do
            sim.spawn(`buyer{buyer}`, { items = { coins = if buyer % 3 == 0 then 3 else 10 } })
        end
        sim.slow("mall:shop", 20)
        for buyer = 1, 6 do
            sales[buyer] = sim.start("mall:shop", "buy", paying(`buyer{buyer}`))
        end
        sim.advance(crash_ms)
        sim.crash("mall:shop")
        for buyer, sale in sales do
            expect((pcall(sim.wait, sale)), buyer % 3 ~= 0)
        end
        sim.advance(1000)
        expect({ sim.get("mall:shop").state.sold, sim.get("mall:shop").items }, { 4, { gem = 6, coins = 40 } })
        for number = 1, 4 do
            local chest = sim.get(`mall:chest{number}`)
            expect({ chest.items, chest.state }, { { gem = 1 }, { found = 1 } })
        end
    end)
end

for look, expected in
    {
        ["world.read(chick).state.weight"] = 1,
        ["world.read(chick, { fresh = true }).creator == self.creator"] = true,
        ["#world.read_all({ chick, twin })"] = 2,
        ['(world.count(chick, "seed"))'] = 0,
        ["next((world.items(twin))) == nil"] = true,
    } :: { [string]: any }
do
    test(`an error after {look} undoes the turn and its spawns`, function()
        sim.deploy("hen", "return {}")
        sim.deploy("nest", string.format([[return { hatch = function(self, event)
            self.state.eggs -= 1
            local chick = world.spawn({ name = "chick", state = { weight = 1 } })
            local twin = world.spawn({ name = "twin", script = "hen" })
            local found = %s
            assert(event.args, "too light")
            return found
        end }]], look))
        sim.spawn("farm:nest", { script = "nest", state = { eggs = 5 } })
        expect_error("script_error", sim.send, "farm:nest", "hatch")
        expect({ sim.get("farm:nest").state.eggs, #sim.failed("farm:nest") }, { 5, 0 })
        expect_error("not_found", sim.get, "farm:chick")
        expect(sim.send("farm:nest", "hatch", { args = true }), expected)
        expect(sim.get("farm:nest").state.eggs, 4)
    end)
end

for name, between in
    {
        ["a write to its twin"] = "world.write(twin.id, { add = { weight = 1 }, if_version = twin.version })",
        ["a trade with it"] = "world.trade({ with = chick.id, give = { seed = 1 } }) chick = world.read(chick.id)",
        ["a trade with its twin"] = "world.trade({ with = twin.id, give = { seed = 1 } })",
        ["a sleep and a crash"] = "world.sleep(3000)",
        ["a rival's write"] = "world.write(chick.id, { add = { weight = 5 } })",
    }
do
    test(`the version in a spawn's first view still guards a write after {name}`, function()
        sim.deploy("nest", string.format([[return { hatch = function(self)
            local chick = world.read(world.spawn({ name = "chick", state = { weight = 1 } }))
            local twin = world.read(world.spawn({ name = "twin", state = { weight = 1 } }))
            %s
            pcall(world.write, chick.id, { set = { weight = chick.state.weight + 1 }, if_version = chick.version })
        end }]], between))
        sim.spawn("farm:nest", { script = "nest", items = { seed = 1 } })
        local hatching = sim.start("farm:nest", "hatch")
        sim.advance(500)
        sim.crash("farm:nest")
        sim.advance(10000)
        pcall(sim.wait, hatching)
        expect(sim.get("farm:chick").state.weight, if name == "a rival's write" then 6 else 2)
    end)
end

for _, batch in { 1, 3, 60 } do
    test(`a loop that reads after every {batch} spawns can make more than one turn may`, function()
        sim.deploy("nest", [[return { hatch = function(self, event)
            for number = 1, 180 do
                local chick = world.spawn({ name = "chick" .. number, state = { weight = 1 } })
                if number % event.args == 0 then self.state.weight += world.read(chick).state.weight end
            end
            return self.state.weight
        end }]])
        sim.spawn("farm:nest", { script = "nest", state = { weight = 0 } })
        expect(sim.send("farm:nest", "hatch", { args = batch }), 180 / batch)
    end)
end

for way, read in { ["with an _init"] = 'world.read(world.spawn({ name = "chick", script = "nest" }))', ["among others"] = 'world.read_all({ world.spawn({ name = "chick" }), "far:barn" })' } do
    test(`a handler that fails after it has read a spawn {way} leaves nothing`, known_bug(6207, "the egg is gone", function()
        sim.deploy("nest", `return \{ _init = function() end, hatch = function(self) self.state.eggs -= 1; {read}; error("ill") end }`)
        sim.spawn("far:barn")
        sim.spawn("farm:nest", { script = "nest", state = { eggs = 5 } })
        expect_error("script_error", sim.send, "farm:nest", "hatch")
        assert(sim.get("farm:nest").state.eggs == 5, "the egg is gone")
    end))
end
