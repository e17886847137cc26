-- Two objects each set a flag and end that turn. Each then reads the other fresh, and enters if that has no flag.

local LOOK = "self.state.has_entered = not world.read(event.args, { fresh = true }).state.wants"

for name, rest in
    {
        ["a lock"] = `world.lock("l"); {LOOK}`,
        ["a sleep"] = `world.sleep(0); {LOOK}`,
        ["a timer"] = 'world.after(0, "_look", event.args)',
        ["a trade"] = `world.trade(\{ with = "sky:bank", give = \{ coins = 1 } }); {LOOK}`,
        ["a later event that looks at the flag"] = "",
    }
do
    for _, other in { "near:b", "sea:b" } do
        local function race()
            sim.deploy("gate", string.format([[return {
                want = function(self, event) self.state.wants = true; %s end,
                _look = function(self, event) %s end,
                look = function(self, event) assert(self.state.wants); %s end,
            }]], rest, LOOK, LOOK))
            sim.spawn("sky:bank")
            local others, pending = { ["near:a"] = other, [other] = "near:a" }, {}
            for id in others do
                sim.spawn(id, { script = "gate", items = { coins = 1 } })
            end
            for id, args in others do
                table.insert(pending, sim.start(id, "want", { args = args }))
                if rest == "" then
                    table.insert(pending, sim.start(id, "look", { args = args }))
                end
            end
            for _, one in pending do
                sim.wait(one)
            end
            sim.advance(500)
            local a, b = sim.get("near:a").state.has_entered, sim.get(other).state.has_entered
            assert(a ~= nil and b ~= nil, "one never looked")
            assert(not (a and b), "both entered")
        end
        test(`near:a and {other} do not both enter after {name}`, race)
    end
end

test("nor do two turns that see their flags in their second runs", function()
    sim.deploy("gate", [[return {
        want = function(self) world.read("sky:witness", { fresh = true }); self.state.wants = true end,
        look = function(self, event)
            local wants, other = self.state.wants, world.read(event.args, { fresh = true }).state.wants
            world.read("sky:witness", { fresh = true })
            self.state.has_entered = wants and not other
        end,
    }]])
    sim.spawn("near:a", { script = "gate" })
    sim.spawn("near:b", { script = "gate" })
    sim.spawn("sky:witness")
    sim.slow("sky:witness", 200)
    sim.start("near:a", "want")
    sim.start("near:b", "want")
    sim.start("near:a", "look", { args = "near:b" })
    sim.start("near:b", "look", { args = "near:a" })
    sim.advance(2000)
    assert(not (sim.get("near:a").state.has_entered and sim.get("near:b").state.has_entered), "both entered")
end)
