-- 100 buyers come to a stall with a stock, 10 ms apart and 40 ms away. All keep moving, and every other one has no coin.

local function begin(refusal: string)
    sim.deploy("stall", string.format([[return {
        buy = function(self, event)
            assert(not world.read(event.avatar, { max_age_ms = 60 }).state.banned and self.state.left > 0)
            local has_paid = pcall(world.trade, { with = event.avatar, take = { coin = 1 } })
            if has_paid then self.state.left -= 1 else %s end
            return has_paid
        end,
        walk = function() world.every(20, "_step") end,
        _step = function(self) self.state.x += 1 end,
    }]], refusal))
    sim.spawn("near:stall", { script = "stall", state = { left = 100 } })
    for number = 1, 100 do
        local items = if number % 2 == 0 then { coin = 1 } else nil
        sim.spawn(`sea:buyer{number}`, { script = "stall", state = { x = 0 }, items = items })
        sim.send(`sea:buyer{number}`, "walk")
    end
    sim.slow("sea:buyer1", 40)
    local pending = {}
    for number = 1, 100 do
        pending[number] = sim.start("near:stall", "buy", { avatar = `sea:buyer{number}`, offer = { give = { coin = 1 } } })
        sim.advance(10)
    end
    return pending
end

-- How long the last answer takes.
local function serve(refusal: string): number
    local pending = begin(refusal)
    local began = sim.now()
    for number, purchase in pending do
        expect(sim.wait(purchase), number % 2 == 0)
    end
    local took = sim.now() - began
    expect(sim.get("near:stall").state.left, 50)
    return took
end

test("buyers who cannot pay are told so side by side", function()
    local took = serve("")
    assert(took < 400, `it took {took} ms`)
end)

test("a refusal that has an effect is asked for anew once the stock has changed, and all are still served", function()
    serve('world.emit("refused")')
    expect(#sim.emits("near:stall"), 50)
end)
