-- A holder's count does not wait for the verdict of a trade whose handler waits for that holder.

local SHOP = [[return {
    audit = function(self, event)
        self.state.sold = 0
        world.sleep(event.args.ms, { hold = true })
        self.state.counted = world.count(event.args.id, "coins", { fresh = true })
    end,
    buy = function(self, event)
        world.trade({ with = event.avatar, take = { coins = 1 } })
        self.state.sold += 1
    end }]]

for _, ms in { 1, 60 } do
    test(`a count {ms} ms after the trade was asked for`, function()
        sim.slow("ada", 40)
        sim.deploy("shop", SHOP)
        sim.spawn("mall:shop", { script = "shop", state = { sold = 0 } })
        sim.spawn("ada", { items = { coins = 5 } })
        local began = sim.now()
        local sale = sim.start("mall:shop", "buy", { avatar = "ada", offer = { give = { coins = 1 } } })
        sim.send("mall:shop", "audit", { args = { id = "ada", ms = ms } })
        assert(sim.now() - began < 200, `the count took {sim.now() - began} ms`)
        sim.wait(sale)
        expect({ sim.get("mall:shop").state, sim.get("ada").items }, { { counted = 5, sold = 1 }, { coins = 4 } })
    end)
end
