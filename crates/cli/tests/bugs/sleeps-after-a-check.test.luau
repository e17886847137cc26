-- Two handlers check, have an effect, sleep, and act on the check. A deploy refuses that, and only one wins once they hold.

local sleepers = require("./sleepers")

local CHEST = [[
local chest = {}

function chest.take(self, event)
    local index = table.find(self.state.list, event.args)
    if not index then
        return "none"
    end
    world.call("hq:helper", "price")
    world.sleep(100)
    table.remove(self.state.list, index)
    return event.args
end

function chest.claim_quietly(self, event)
    if self.state.owner then
        return "taken"
    end
    world.call("hq:helper", "price")
    world.sleep(100)
    self.state.owner = event.avatar
    return "yours"
end

function chest.claim_and_print(self, event)
    if self.state.owner then
        return "taken"
    end
    world.call("hq:helper", "price")
    world.sleep(100)
    print("owner so far:", self.state.owner)
    self.state.owner = event.avatar
    return "yours"
end

return chest
]]

for handler, prize in { claim_quietly = "yours", claim_and_print = "yours", take = "sword" } do
    test(`{handler}: one of two rivals wins`, function()
        sim.spawn("hq:helper", { script = "rivals-helper" })
        sleepers.deploy_holding("chest", CHEST)
        sim.spawn("cave:chest", { script = "chest", state = { list = { "sword", "bow", "axe" } } })
        local first = sim.start("cave:chest", handler, { avatar = "ada", args = "sword" })
        local second = sim.start("cave:chest", handler, { avatar = "bo", args = "sword" })
        local winners = 0
        for _, pending in { first, second } do
            winners += if select(2, pcall(sim.wait, pending)) == prize then 1 else 0
        end
        expect(winners, 1)
    end)
end
