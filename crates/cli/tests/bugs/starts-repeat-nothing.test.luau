-- Bug 27: a later try of `_init` or `_upgrade` never repeats a write or a call that had, or may have had, effects.

local PET = "hill:pet"

-- Makes a pet that has yet to get through this start.
local function pet(start: string, body: string, items: { [string]: number }?)
    local source = `return \{ state_version = 2, ping = function() return "ready" end, {start} = function(self) {body} end }`
    sim.deploy("pet", if start == "_init" then source else "return {}")
    sim.spawn(PET, { script = "pet", items = items })
    sim.deploy("pet", source)
    sim.start(PET, "ping")
end

local function registry(last_line: string)
    sim.deploy(
        "registry",
        `return \{ join = function(self, event) world.trade(\{ with = event.from, give = \{ coins = 10 } }); {last_line} end }`
    )
    sim.spawn("town:registry", { script = "registry", items = { coins = 1000 } })
    sim.spawn("sky:calendar", { state = { day = 7 } })
end

for _, start in { "_init", "_upgrade" } do
    for _, crashes in { false, true } do
        local function wait(ms: number)
            sim.advance(ms)
            if crashes then
                sim.crash(PET)
            end
            sim.advance(ms)
        end
        local case = `{start}{if crashes then ", with crashes" else ""}`

        for name, next_turn in
            {
                trade = 'world.trade({ with = "bank:vault", give = { gem = 1 } })',
                assert = 'assert(self.state.is_ready, "not yet")',
            }
        do
            test(`a write that times out under pcall applies once, though the next turn's {name} fails: {case}`, function()
                sim.spawn("bank:vault", { state = { pets = 0 } })
                sim.slow("bank:vault", 3000)
                pet(start, 'pcall(world.write, "bank:vault", { add = { pets = 1 } }); ' .. next_turn)
                wait(4000)
                sim.heal()
                wait(5000)
                sim.write(PET, { mint = { gem = 1 }, set = { is_ready = true } })
                expect(sim.send(PET, "ping"), "ready")
                expect(sim.get("bank:vault").state.pets, 1)
            end)
        end

        for name, last_line in
            {
                ["says that it timed out"] = 'world.sleep(1); error({ code = "timeout", message = "late" })',
                ["is overloaded"] = 'world.sleep(1); error({ code = "overloaded", message = "busy" })',
                ["has a mistake"] = 'world.sleep(1); error("a mistake")',
            }
        do
            test(`a call whose handler pays and then {name} is made once: {case}`, function()
                registry(last_line)
                sim.cut("sky:calendar")
                local call = 'world.call, "town:registry", "join", nil, { timeout_ms = 5000 }'
                pet(start, `local function run(f, ...) return f(...) end; run({call})`)
                wait(10000)
                sim.heal()
                wait(10000)
                local worked, failure = pcall(sim.send, PET, "ping")
                expect({ worked, sim.get(PET).items.coins }, { false, 10 })
                assert(string.find(failure.message, "is not made again"), failure.message)

                -- The way out is code that takes the error.
                sim.deploy(
                    "pet",
                    `return \{ state_version = 2, ping = function() return "ready" end, {start} = function() pcall({call}) end }`
                )
                sim.advance(1000)
                expect({ sim.send(PET, "ping"), sim.get(PET).items.coins }, { "ready", 10 })
            end)
        end

        test(`a call whose handler pays and then times out is made once: {case}`, function()
            registry('return world.read("sky:calendar").state.day')
            sim.cut("sky:calendar")
            pet(start, 'self.state.born = world.call("town:registry", "join", nil, { timeout_ms = 5000 })')
            wait(10000)
            sim.heal()
            wait(10000)
            expect({ sim.send(PET, "ping"), sim.get(PET).state.born, sim.get(PET).items.coins }, { "ready", 7, 10 })
        end)

        test(`a caught call whose handler paid and failed is made once, though the next turn fails: {case}`, function()
            registry('world.sleep(1); error("a mistake")')
            pet(start, 'pcall(world.call, "town:registry", "join"); assert(self.state.is_ready, "not yet")')
            wait(5000)
            sim.write(PET, { set = { is_ready = true } })
            expect({ sim.send(PET, "ping"), sim.get(PET).items.coins }, { "ready", 10 })
        end)
    end
end

for _, start in { "_init", "_upgrade" } do
    test(`a call back runs inside {start}, and other events wait for its end`, function()
        registry('return world.call(event.from, "describe")')
        sim.slow("town:registry", 100)
        local source = [[return {
            state_version = 2,
            describe = function(self) return self.state.kind end,
            %s = function(self)
                self.state.kind = "a kitten"
                self.state.card = world.call("town:registry", "join")
                self.state.kind = "a cat"
            end,
        }]]
        sim.deploy("pet", if start == "_init" then string.format(source, start) else "return {}")
        sim.spawn(PET, { script = "pet" })
        sim.deploy("pet", string.format(source, start))
        expect(sim.send(PET, "describe"), "a cat")
        expect({ sim.get(PET).state.card, sim.get(PET).items.coins }, { "a kitten", 10 })
    end)
end
