-- A random handler gives the same result, whichever of its steps a crash of its owner interrupts.

-- Each step takes longer than a default timeout. It adds to the depot's `n` or its gems, and may fetch one of those.
local STEP_MS = 2400
local STEPS: { { code: string, n: number?, gem: number?, fetches: string? } } = {
    { code = 'for _ = 1, 12 do got = world.read("far:depot", { fresh = true }).state.n end', fetches = "n" },
    { code = 'for _ = 1, 12 do got = world.count("far:depot", "gem", { fresh = true }) end', fetches = "gem" },
    { code = 'for _ = 1, 12 do world.write("far:depot", { add = { n = 1 } }) end', n = 12 },
    { code = 'for _ = 1, 2 do got = dawdle() end', n = 2, fetches = "n" },
    { code = 'for _ = 1, 12 do world.trade({ with = "far:depot", give = { gem = 1 } }) end', gem = 12 },
    { code = "rest()" },
    { code = 'world.lock("pen", { hold = false }); world.sleep(2400, { hold = false })' },
    { code = "got = world.all({ dawdle, rest }, { hold = false })[1]", n = 1, fetches = "n" },
}

local ERRAND = [[
    local function dawdle() return world.call("far:depot", "dawdle") end
    local function rest() world.sleep(2400, { hold = true }) end
    return { run = function(self)
        local all, got = {}, 0
        self.state.runs += 1
        world.sleep(0)
        %s
        self.state.all = all
    end }
]]

local random = 1
for number = 1, 8 do
    local code, depot, all = "", { n = 0, gem = 1 }, {}
    for at = 1, 3 do
        random = random * 48271 % 2147483647
        local step = STEPS[1 + random % #STEPS]
        code ..= `{step.code}; table.insert(all, got)\n`
        depot.n, depot.gem = depot.n + (step.n or 0), depot.gem + (step.gem or 0)
        all[at] = if step.fetches then depot[step.fetches] else all[at - 1] or 0
    end
    for at = 1, 3 do
        test(`handler {number} outlasts a crash late in step {at}`, function()
            sim.deploy("depot", "return { dawdle = function(self) self.state.n += 1; world.sleep(1000); return self.state.n end }")
            sim.deploy("errand", string.format(ERRAND, code))
            sim.spawn("near:errand", { script = "errand", state = { runs = 0 }, items = { gem = 100 } })
            sim.spawn("far:depot", { script = "depot", state = { n = 0 }, items = { gem = 1 } })
            sim.slow("far:depot", 200)
            sim.start("near:errand", "run")
            sim.advance(at * STEP_MS - 200)
            sim.crash("near:errand")
            sim.advance(6 * STEP_MS)
            expect(sim.get("near:errand").state, { runs = 1, all = all })
            expect({ n = sim.get("far:depot").state.n, gem = sim.get("far:depot").items.gem }, depot)
        end)
    end
end
