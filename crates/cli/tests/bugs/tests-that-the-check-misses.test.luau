-- Tests that are hard to see. Either a deploy refuses the handler, or the running guard keeps two events from both winning.
for name, body in
    {
        ["a test of a loop's target"] = [[
            for _, who in self.state.claimed do if who == "ada" then return end end
            world.sleep(600)
            table.insert(self.state.claimed, "ada")
            return true]],
        ["a function that the state chooses"] = [[
            local phases = {
                [1] = function() world.sleep(600); self.state.stock -= 1; return true end,
                [0] = function() end,
            }
            return phases[self.state.stock]()]],
        ["a lookup that raises"] = [[
            local prize = ({ { prize = true } })[self.state.stock].prize
            world.sleep(600)
            self.state.stock -= 1
            return prize]],
        ["the same after a look at the clock"] = [[
            local prize = world.now() and ({ { prize = true } })[self.state.stock].prize
            world.sleep(600)
            self.state.stock -= 1
            return prize]],
        ["a test of a table that has become the state"] = [[
            local state = table.clone(self.state)
            state.label = "stall"
            self.state = state
            if state.stock > 0 then world.sleep(600); state.stock -= 1; return true end]],
        ["such a test after an effect"] = [[
            local state = { stock = self.state.stock, at = world.now() }
            self.state = state
            if state.stock > 0 then world.sleep(600); state.stock -= 1; return true end]],
    }
do
    test(`{name} lets one of two through`, function()
        local is_deployed, refusal = pcall(sim.deploy, "it", `return \{ claim = function(self) {body} end }`)
        if not is_deployed then
            assert(string.find(tostring(refusal), "relies on what line"), tostring(refusal))
            return
        end
        sim.spawn("fair:it", { script = "it", state = { claimed = { "bo" }, stock = 1 } })
        local first = sim.start("fair:it", "claim")
        sim.advance(200)
        local _, second = pcall(sim.send, "fair:it", "claim")
        expect(sim.wait(first), true)
        assert(second ~= true, "both have won")
    end)
end

test("a crowd that repeats its test after a sleep does not queue", function()
    local sell = [[
        if self.state.stock == 0 then return end
        world.sleep(500)
        if self.state.stock == 0 then return end
        self.state.stock -= 1]]
    sim.deploy("it", `return \{ sell = function(self) {sell} end }`)
    sim.spawn("fair:it", { script = "it", state = { stock = 30 } })
    for _ = 1, 30 do
        sim.start("fair:it", "sell")
    end
    sim.advance(2000)
    expect(sim.get("fair:it").state.stock, 0)
end)
