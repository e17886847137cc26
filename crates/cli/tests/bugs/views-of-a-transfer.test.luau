-- A turn looks at a payer and then, fresh, at a payee. While it is paused the gem moves, and a rival has the turn run again.

local function audit(first_look: string, payer: string, meanwhile: () -> ())
    sim.deploy("judge", string.format([[local function gems(id) return (world.count(id, "gem", { fresh = true })) end
    return {
        audit = function(self, event)
            local payer = event.args.payer
            local has_paid, has_got = %s, gems("sea:payee") == 1
            self.state.audits += 1
            world.read("sky:witness", { fresh = true })
            return { has_paid, has_got }
        end,
        tick = function(self) self.state.audits += 1 end,
        look = function(_, event) return gems(event.args.payer) end,
    }]], first_look))
    sim.spawn("near:judge", { script = "judge", state = { audits = 0 } })
    sim.spawn(payer, { state = { has_paid = false }, items = { gem = 1 } })
    sim.spawn("sea:payee")
    sim.spawn("sky:witness")
    sim.slow("sky:witness", 400)
    local pending = sim.start("near:judge", "audit", { args = { payer = payer } })
    sim.advance(100)
    sim.transfer({ from = payer, to = "sea:payee", give = { gem = 1 } })
    sim.write(payer, { set = { has_paid = true } })
    meanwhile()
    sim.send("near:judge", "tick")
    expect(sim.wait(pending), { true, true })
end

for name, first_look in
    {
        ["a fresh count"] = "gems(payer) == 0",
        ["a list of items"] = "world.items(payer).gem == nil",
        ["a read"] = "world.read(payer).state.has_paid",
        ["a list of reads"] = "world.read_all({ payer })[1].state.has_paid",
    }
do
    test(`a fresh count is as new as {name} of a neighbour`, function()
        audit(first_look, "near:payer", function() end)
    end)

    test(`and as {name} of a replica that another handler has refreshed`, function()
        audit(first_look, "far:payer", function()
            sim.send("near:judge", "look", { args = { payer = "far:payer" } })
        end)
    end)
end

-- How long six fresh reads in branches take, 200 ms away, while their objects keep changing.
local function survey(first: string, has_rivals: boolean): number
    sim.deploy("judge", string.format([[return {
        survey = function()
            %s
            local branches = {}
            for at = 1, 6 do
                branches[at] = function() return world.read(`sea:x{at}`, { fresh = true }).state.n end
            end
            world.all(branches)
            return world.now()
        end,
        look = function() world.read("sea:x1", { fresh = true }) end,
    }]], first))
    sim.spawn("near:judge", { script = "judge" })
    for at = 1, 6 do
        sim.spawn(`sea:x{at}`, { state = { n = 0 } })
    end
    sim.slow("sea:x1", 200)
    sim.send("near:judge", "survey")
    local began, pending = sim.now(), sim.start("near:judge", "survey")
    for _ = 1, 50 do
        sim.write("sea:x1", { add = { n = 1 } })
        if has_rivals then
            sim.start("near:judge", "look")
        end
        sim.advance(20)
    end
    return sim.wait(pending) - began
end

test("fresh reads in branches take one round trip beside rivals", function()
    local took = survey("", true)
    assert(took < 300, `it took {took} ms`)
end)

test("and after a look at the clock, if they have none", function()
    local took = survey("world.now()", false)
    assert(took < 300, `it took {took} ms`)
end)

test("with both they take three, the last of them with the gate", function()
    local took = survey("world.now()", true)
    assert(took < 750, `it took {took} ms`)
end)
