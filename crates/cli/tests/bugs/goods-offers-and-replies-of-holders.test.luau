-- A holder's mints, offers and replies are among its parts, so no rival that uses them passes it.

local function race(holder: string, rival: string, offer: any?): any
    sim.slow("far:book", 200)
    sim.deploy("booth", string.format([[
        local function wait() world.write("far:book", { add = { visits = 1 } }) end
        return {
            hold = function(self) %s end,
            rival = function(self) %s end,
            nothing = function() end }]], holder, rival))
    sim.spawn("near:booth", { script = "booth" })
    sim.spawn("far:book", { script = "booth" })
    local held = sim.start("near:booth", "hold", { avatar = "ada" })
    sim.advance(300)
    local passed = sim.send("near:booth", "rival", { avatar = "bo", offer = offer })
    return { holder = sim.wait(held), rival = passed }
end

test("no rival burns what a holder has minted", function()
    local holder = 'local ticket = world.mint("ticket"); wait(); wait(); return (pcall(world.burn, ticket))'
    local rival = 'local ticket = world.mint("ticket"); return (pcall(world.burn, ticket, 2))'
    expect(race(holder, rival), { holder = true, rival = false })
end)

test("no offer is placed between a holder's two looks at it", function()
    local holder = 'local first = world.offer("bo"); wait(); wait(); return first == world.offer("bo")'
    expect(race(holder, "", { give = { coins = 1 }, lasts_ms = 60000 }), { holder = true })
end)

test("a rival that cancels a holder's reply comes after that holder", function()
    local holder = 'world.send("far:book", "nothing", nil, { reply = "nothing" }); wait(); wait(); self.state.asked = true'
    expect(race(holder, 'world.cancel("nothing"); return self.state.asked'), { rival = true })
end)
