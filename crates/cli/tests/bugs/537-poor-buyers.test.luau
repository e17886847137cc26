-- 100 buyers come to a stall with a stock, 10 ms apart and 40 ms away. All keep moving, and every other one has no coin.

test("buyers who cannot pay are told so side by side", function()
    sim.deploy("stall", [[return {
        buy = function(self, event)
            assert(not world.read(event.avatar, { max_age_ms = 60 }).state.banned and self.state.left > 0)
            local has_paid = pcall(world.trade, { with = event.avatar, take = { coin = 1 } })
            self.state.left -= if has_paid then 1 else 0
            world.emit("done", has_paid)
        end,
        walk = function() world.every(20, "_step") end,
        _step = function(self) self.state.x += 1 end,
    }]])
    sim.spawn("near:stall", { script = "stall", state = { left = 100 } })
    for number = 1, 100 do
        local items = if number % 2 == 0 then { coin = 1 } else nil
        sim.spawn(`sea:buyer{number}`, { script = "stall", state = { x = 0 }, items = items })
        sim.send(`sea:buyer{number}`, "walk")
    end
    sim.slow("sea:buyer1", 40)
    for number = 1, 100 do
        sim.start("near:stall", "buy", { avatar = `sea:buyer{number}`, offer = { give = { coin = 1 } } })
        sim.advance(10)
    end
    sim.advance(400)
    expect(#sim.emits("near:stall"), 100)
    expect(sim.get("near:stall").state.left, 50)
end)
