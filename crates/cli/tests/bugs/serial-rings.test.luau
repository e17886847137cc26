-- Bugs 19 to 25, by an independent review: objects that call each other keep their gold.

local STYLES = {
    ["pay, call, return"] = [[
        self.state.gold -= 10
        world.call(event.args, "receive")]],
    ["check, pay, call, return"] = [[
        if self.state.gold < 10 then return end
        self.state.gold -= 10
        return world.call(event.args, "receive")]],
    ["pay, and call a handler that could call back"] = [[
        self.state.gold -= 10
        world.call(event.args, "receive_politely")]],
    ["pay, and call a handler that waits"] = [[
        self.state.gold -= 10
        world.call(event.args, "receive_slowly")]],
    ["pay, and call under a key"] = [[
        self.state.gold -= 10
        world.call(event.args, "receive", nil, { key = event.avatar })]],
    ["pay, and call in a branch"] = [[
        self.state.gold -= 10
        world.all({ function() world.call(event.args, "receive") end })]],
    ["pay, call, and refund a failure"] = [[
        self.state.gold -= 10
        if not pcall(world.call, event.args, "receive") then self.state.gold += 10 end]],
    ["check, call, pay"] = [[
        if self.state.gold < 10 then return end
        world.call(event.args, "receive")
        self.state.gold -= 10]],
    ["pay, and write"] = [[
        self.state.gold -= 10
        world.write(event.args, { add = { gold = 10 } })]],
}

local PURSE = [[
    local purse = {}
    function purse.receive(self) self.state.gold += 10 end
    function purse.receive_politely(self, event)
        self.state.gold += 10
        if event.args then world.call(event.from, "receive") end
    end
    function purse.receive_slowly(self, event)
        world.read(event.from, { fresh = true })
        self.state.gold += 10
    end
    function purse.give(self, event) %s end
    return purse
]]

for style, body in STYLES do
    test(style, function()
        -- A test starts again when it first slows a region, so that comes before any work.
        for n = 1, 5 do
            sim.slow(`ring{n}:purse`, 0)
        end
        sim.deploy("purse", string.format(PURSE, body))
        sim.spawn("ada")
        sim.spawn("bo")
        for _, size in { 2, 3, 5 } do
            for round, trouble in { "nothing", "a crash", "a cut" } do
                local ids, pending, gold = {}, {}, 0
                for n = 1, size do
                    ids[n] = `ring{n}:purse{size}-{round}`
                    sim.spawn(ids[n], { script = "purse", state = { gold = 100 } })
                    sim.slow(ids[n], 20)
                end
                for _, avatar in { "ada", "bo" } do
                    for n, id in ids do
                        table.insert(pending, sim.start(id, "give", { avatar = avatar, args = ids[n % size + 1] }))
                    end
                end
                sim.advance(60)
                if trouble == "a crash" then
                    sim.crash(ids[1])
                elseif trouble == "a cut" then
                    sim.cut(ids[1])
                    sim.advance(300)
                    sim.heal()
                end
                local failures = {}
                for _, one in pending do
                    local worked, failure = pcall(sim.wait, one)
                    table.insert(failures, if worked then "ok" else failure.code)
                end
                sim.heal()
                sim.advance(3000)
                for _, id in ids do
                    gold += sim.get(id).state.gold
                end
                assert(gold == 100 * size, `a ring of {size} with {trouble} has {gold}: {table.concat(failures, " ")}`)
            end
        end
    end)
end
