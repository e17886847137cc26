-- A destroy waits for the handlers that came before it, though they use nothing of their object, and for no later one.

local SOURCE = [[return {
    pay = function()
        world.call("town:bank", "add", "debits")
        world.call("town:bank", "add", "credits")
    end,
    close = function() world.destroy() end,
    add = function(self, event) self.state[event.args] += 1; world.sleep(100) end }]]

test("three payments end before the destroy, and two later ones never begin", function()
    sim.deploy("till", SOURCE)
    sim.spawn("town:bank", { script = "till", state = { debits = 0, credits = 0 } })
    sim.spawn("east:till", { script = "till" })
    local pending, began = {}, sim.now()
    for index, name in { "pay", "pay", "pay", "close", "pay", "pay" } do
        pending[index] = sim.start("east:till", name)
        sim.advance(10)
    end
    sim.wait(pending[4])
    expect(sim.now() - began < 3 * 250, true)
    for index, one in pending do
        local worked, failure = pcall(sim.wait, one)
        expect(if worked then "ended" else failure.code, if index <= 4 then "ended" else "not_found")
    end
    expect(sim.get("town:bank").state, { debits = 3, credits = 3 })
end)
