-- Bug 30: a script sees its own finished call, also one that destroyed the object.

local FLOWER = [[
    local flower = {}
    function flower.pick() world.destroy() end
    function flower.wilt(self) self.state.is_wilted = true end
    function flower.wilt_and_drop(self)
        self.state.is_wilted = true
        world.sleep(1)
        world.destroy()
    end
    function flower.pay_and_drop(self, event)
        world.trade({ with = event.from, give = { seed = 1 } })
        world.destroy()
    end
    function flower.visit(_, event)
        world.read(event.args.id)
        world.call(event.args.id, event.args.how)
        local ok, view = pcall(world.read, event.args.id)
        return if not ok then view.code elseif view.state.is_wilted then "wilted" else "still there"
    end
    return flower
]]

for how, expected in { wilt = "wilted", pick = "not_found", wilt_and_drop = "not_found", pay_and_drop = "not_found" } do
    test(`a read after a call of {how} gives {expected}`, function()
        sim.deploy("flower", FLOWER)
        sim.spawn("town:gardener", { script = "flower" })
        for n = 1, 6 do
            local id = `meadow{n}:rose`
            sim.spawn(id, { script = "flower", items = { seed = if how == "pay_and_drop" then 1 else nil } })
            expect(sim.send("town:gardener", "visit", { args = { id = id, how = how } }), expected)
        end
    end)
end
