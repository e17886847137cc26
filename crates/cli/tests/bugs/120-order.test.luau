-- A client's events that change their object before they first wait take effect in order.

local known_bug = require("./known_bug")

test("they do so if their callee is slow, and has never answered", known_bug(120, "out of order", function()
    sim.deploy("relay", [[return {
        call = function(self, event) self.state.order ..= event.args; return world.call("far:relay", "nothing") end,
        set = function(self, event) self.state.order ..= event.args end,
        nothing = function() end }]])
    sim.spawn("near:relay", { script = "relay", state = { order = "" } })
    sim.spawn("far:relay", { script = "relay" })
    sim.slow("far:relay", 300)
    local pending, order = {}, ""
    for index = 1, 24 do
        local name, avatar = if index % 2 == 0 then "call" else "set", if index % 3 == 0 then "ada" else nil
        pending[index] = sim.start("near:relay", name, { args = `{index},`, avatar = avatar })
        order ..= `{index},`
        sim.advance(10)
    end
    for _, one in pending do
        sim.wait(one)
    end
    local got = sim.get("near:relay").state.order
    assert(got == order, `out of order: {got}`)
end))
