-- A rival's `world.destroy` does not come between a handler's two writes.

local COURIER = [[
local courier = {}

function courier.deliver()
    world.write("b:from", { add = { gold = -10 } })
    world.write("c:to", { add = { gold = 10 } })
    return "delivered"
end

function courier.deliver_and_greet(self)
    world.write("b:from", { add = { gold = -10 } })
    world.write("c:to", { add = { gold = 10 } })
    return self.state.greeting
end

function courier.retire()
    world.destroy()
end

function courier.agree() end

return courier
]]

local function play(handler)
    sim.deploy("courier", COURIER)
    sim.spawn("a:courier", { script = "courier", state = { greeting = "delivered" } })
    sim.spawn("b:from", { state = { gold = 10 } })
    sim.spawn("c:to", { state = { gold = 0 } })
    sim.send("a:courier", "agree")
    local pending = sim.start("a:courier", handler)
    sim.send("a:courier", "retire")
    local ok, answer = pcall(sim.wait, pending)
    sim.advance(3000)
    local gold = sim.get("b:from").state.gold + sim.get("c:to").state.gold
    expect({ answer = if ok then answer else answer.code, gold = gold }, { answer = "delivered", gold = 10 })
end

test("control: the handler reads a field at its end", function()
    play("deliver_and_greet")
end)

test("a rival's world.destroy waits for a handler that has had an effect", function()
    play("deliver")
end)

for _, how in { "world.destroy()", 'world.destroy(); world.write("far:book", { add = { n = 0 } })' } do
    test(`a handler that has let go finishes its reads of others after a rival's {how}`, function()
        sim.slow("far:book", 40)
        sim.deploy("scribe", string.format([[return {
            note = function()
                world.write("far:book", { add = { n = 1 } })
                return world.read("far:book", { fresh = true }).state.n + world.read("far:book", { fresh = true }).state.n
            end,
            close = function() %s end }]], how))
        sim.spawn("far:book", { state = { n = 0 } })
        sim.spawn("near:scribe", { script = "scribe" })
        local noting = sim.start("near:scribe", "note")
        sim.advance(10)
        sim.send("near:scribe", "close")
        expect(sim.wait(noting), 2)
    end)
end
