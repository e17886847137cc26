-- A handler that has had no effect does not keep others out while it waits for a shard that has failed.

local function time_of(id: string, name: string, options: any?): number
    local began = sim.now()
    sim.send(id, name, options)
    return sim.now() - began
end

test("a buyer whose shard is down times out once, and delays no other while the price rises", function()
    sim.deploy("shop", [[return { buy = function(self, event)
        world.trade({ with = event.avatar, take = { coins = self.state.price } }, { timeout_ms = 1000 })
        self.state.price += 1
    end }]])
    sim.spawn("mall:shop", { script = "shop", state = { price = 1 } })
    local function order(avatar: string): any
        sim.spawn(avatar, { items = { coins = 100000 } })
        return { avatar = avatar, offer = { give = { coins = 1000 } } }
    end
    local of_ada, of_bo = order("ada"), order("bo")
    sim.cut("bo")
    local stranded = sim.start("mall:shop", "buy", of_bo)
    for sale = 1, 40 do
        local ms = time_of("mall:shop", "buy", of_ada)
        assert(ms < 100, `a sale took {ms} ms`)
        assert(sale ~= 15 or #sim.logs() == 1, "the trade has had more than its time")
        sim.advance(100)
    end
    expect_error("timeout", sim.wait, stranded)
end)

for name, body in
    {
        writers = [[
            self.state.votes += 1
            for _ = 1, 2 do
                world.write("isle:blue", { add = { score = 1 } })
            end
        ]],
        readers = [[
            for _, id in { "town:red", "town:green", "town:gold", "town:grey", "isle:blue" } do
                total += world.read(id, { fresh = true }).state.score
            end
        ]],
    }
do
    test(`of many {name} that need a shard which is down, only the first delays votes`, function()
        sim.deploy("board", [[return {
            _init = function() world.every(10, "vote") end,
            vote = function(self) self.state.votes += 1 end,
            show = function(self) local total = self.state.votes ]] .. body .. " return total end }")
        sim.spawn("hall:board", { script = "board", state = { votes = 0 } })
        for _, id in { "town:red", "town:green", "town:gold", "town:grey", "isle:blue" } do
            sim.spawn(id, { state = { score = 1 } })
        end
        sim.slow("town:red", 15)
        sim.cut("isle:blue")
        local slow = 0
        for round = 1, 100 do
            if round % 5 == 0 then
                sim.start("hall:board", "show", { avatar = `fan{round}` })
            end
            sim.advance(60)
            slow += if time_of("hall:board", "vote", { avatar = "ada" }) > 150 then 1 else 0
        end
        assert(slow <= 1, `{slow} votes were slow`)
    end)
end

test("with no fault, a write waits for one reader at most", function()
    sim.deploy("cell", [[return {
        _init = function() world.every(10, "_count") end,
        _count = function(self) self.state.n += 1 end,
        compare = function(self)
            local total = self.state.n
            for at = 1, 4 do
                total += world.count(`far:purse{at}`, "coins", { fresh = true })
            end
            return total
        end,
    }]])
    sim.spawn("near:cell", { script = "cell", state = { n = 0 } })
    for at = 1, 4 do
        sim.spawn(`far:purse{at}`)
    end
    sim.slow("far:purse1", 40)
    for _ = 1, 8 do
        sim.start("near:cell", "compare")
    end
    for _ = 1, 10 do
        sim.advance(50)
        local began = sim.now()
        sim.write("near:cell", { add = { n = 1 } })
        assert(sim.now() - began < 250, `a write took {sim.now() - began} ms`)
    end
end)
