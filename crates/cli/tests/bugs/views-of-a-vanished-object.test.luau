-- A purchase finds no sale, and pauses in its trade. The sale then comes, a rival acts on it, and it goes.

for name, first in { ["a first turn"] = "", ["a turn after an effect"] = 'world.write("near:log", { add = { n = 1 } })' } do
    test(`{name} ends though an object that it missed has come and gone`, function()
        sim.deploy(
            "shop",
            string.format([[return {
                buy = function(self)
                    %s
                    local is_on = pcall(world.read, "near:sale")
                    world.trade({ with = "sky:ada", give = { apple = 1 } })
                    self.state.is_on = is_on
                    world.emit("sold", is_on)
                end,
                look = function(self) self.state.is_on = pcall(world.read, "near:sale") end,
                close = function() world.destroy() end,
            }]], first)
        )
        sim.spawn("near:log")
        sim.spawn("sky:ada")
        sim.slow("sky:ada", 400)
        sim.spawn("near:shop", { script = "shop", items = { apple = 9 } })
        local buying = sim.start("near:shop", "buy")
        sim.advance(100)
        sim.spawn("near:sale", { script = "shop" })
        -- After an effect the purchase holds its object, so this rival waits for it.
        local looking = sim.start("near:shop", "look")
        sim.advance(50)
        sim.send("near:sale", "close")
        sim.wait(buying)
        sim.wait(looking)
        expect(sim.get("near:shop").state.is_on, false)
        expect(sim.get("near:shop").items.apple, 8)
        expect(#sim.emits("near:shop"), 1)
    end)
end
