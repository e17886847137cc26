-- A view is never older than what its object has done, and a fresh one is newer than all that its handler has seen.

for how, ending in { returns = "return self.state.n", ["fails after a write"] = 'world.write("far:log", {}); error("no")' } do
    test(`a reply's view shows the change of a send that {how}`, function()
        sim.slow("far:desk", 40)
        sim.deploy("desk", string.format([[return {
            look = function() world.read("far:desk") end,
            ask = function() world.send("far:desk", "add", nil, { reply = "_hear" }) end,
            add = function(self) self.state.n += 1; %s end,
            _hear = function(self) self.state.seen ..= world.read("far:desk").state.n end }]], ending))
        sim.spawn("near:desk", { script = "desk", state = { seen = "" } })
        sim.spawn("far:desk", { script = "desk", state = { n = 0 } })
        sim.spawn("far:log", {})
        for _ = 1, 5 do
            sim.send("near:desk", "look")
            sim.send("near:desk", "ask")
            sim.advance(300)
        end
        expect(sim.get("near:desk").state.seen, "12345")
    end)
end

-- Each test is false in the audit's first run. A client then stamps the book, and only afterwards makes the test true.

local OFFER = { give = { coins = 1 }, lasts_ms = 60000 }
local CASES: { [string]: { test: string, tickets: number?, rival: string, offer: any } } = {
    ["a burn"] = { test = 'pcall(world.burn, ticket)', rival = "mint" },
    ["a refused burn"] = { test = 'not pcall(world.burn, ticket)', tickets = 1, rival = "burn" },
    ["a look at an offer"] = { test = 'world.offer("bo") ~= nil', rival = "stand", offer = OFFER },
}

for name, case in CASES do
    test(`a fresh view after {name} is newer than what that has found`, function()
        sim.slow("far:book", 400)
        sim.deploy("booth", string.format([[return {
            audit = function(self)
                local ticket = self.state.ticket
                local is_true = %s
                local stamped = world.read("mid:book", { fresh = true }).state.stamped
                world.read("far:book", { fresh = true })
                return { is_true, stamped }
            end,
            mint = function(self) self.state.name = world.mint("ticket") end,
            name = function(self) self.state.ticket = self.state.name end,
            burn = function(self) world.burn(self.state.ticket) end,
            stand = function() end }]], case.test))
        sim.spawn("near:booth", { script = "booth" })
        sim.spawn("mid:book", { state = { stamped = false } })
        sim.spawn("far:book", {})
        for _, step in { "mint", "name", if case.tickets then nil else "burn" } do
            sim.send("near:booth", step)
        end
        local audit = sim.start("near:booth", "audit", { avatar = "ada" })
        sim.advance(100)
        sim.write("mid:book", { set = { stamped = true } })
        sim.send("near:booth", case.rival, { avatar = "bo", offer = case.offer })
        expect(sim.wait(audit), { true, true })
    end)
end
