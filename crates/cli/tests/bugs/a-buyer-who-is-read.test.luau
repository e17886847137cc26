-- Each purchase outdates the view that the next has taken of the same buyer. Reading again must not cost it its vote.

local STALL = [[
local function pay(event) world.trade({ with = event.avatar, take = { coins = 1 } }) end
return {
    browse = function(_, event) world.read(event.avatar, { fresh = true }); pay(event) end,
}]]

test("a stall that reads its buyer takes about one round trip for each purchase in a burst", function()
    sim.deploy("stall", STALL)
    sim.spawn("town:stall", { script = "stall" })
    sim.spawn("ada", { items = { coins = 100 } })
    sim.slow("ada", 40)
    local began, purchases = sim.now(), {}
    for at = 1, 5 do
        purchases[at] = sim.start("town:stall", "browse", { avatar = "ada", offer = { give = { coins = 1 } } })
    end
    for _, purchase in purchases do
        sim.wait(purchase)
    end
    local took_ms = sim.now() - began
    assert(took_ms < 8 * 40, `they took {took_ms} ms`)
    expect(sim.get("town:stall").items.coins, 5)
end)
