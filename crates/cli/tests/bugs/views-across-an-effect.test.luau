-- A handler sees the board at price 1, and waits after an effect. A rival then sees price 2, and records it first.

local LOOK = 'local price = world.read("sea:board", { fresh = true }).state.price'
local GIFT = 'world.trade({ with = "sky:ada", give = { leaflet = 1 } })'
local WRITE = 'world.write("sky:ada", { add = { n = 1 } })'
local KEY = 'world.store("seen"):set("price", price)'

local function race(slow: string, record: string, after_ms: number)
    sim.deploy(
        "shop",
        `return \{ greet = function() end, slow = function(self) {slow}; {record} end, quick = function(self) {LOOK}; {record} end }`
    )
    sim.spawn("sea:board", { state = { price = 1 } })
    sim.spawn("sky:ada", { script = "shop" })
    sim.slow("sky:ada", 400)
    sim.spawn("near:shop", { script = "shop", items = { leaflet = 9 } })
    local first = sim.start("near:shop", "slow")
    sim.advance(after_ms)
    sim.write("sea:board", { set = { price = 2 } })
    sim.send("near:shop", "quick")
    sim.wait(first)
    local price = sim.get("near:shop").state.price or sim.store("near:shop", "seen").price
    assert(price == 2, "the price went back")
end

for name, case in
    {
        ["a write"] = { slow = `{LOOK}; {WRITE}`, after_ms = 100 },
        ["a call"] = { slow = `{LOOK}; world.call("sky:ada", "greet")`, after_ms = 100 },
        ["a second trade"] = { slow = `{LOOK}; {GIFT}; {GIFT}`, after_ms = 500 },
        ["a read after an effect"] = { slow = `{WRITE}; {LOOK}; world.read("sky:ada", \{ fresh = true })`, after_ms = 600 },
    }
do
    test(`a field does not go back across {name}`, function()
        race(case.slow, "self.state.price = price", case.after_ms)
    end)
end

for name, case in
    {
        ["a key"] = { look = 'world.store("seen"):get("price")', record = KEY },
        ["a field that is tested first"] = {
            look = "local _ = self.state.price",
            record = "if self.state.price ~= price then self.state.price = price end",
        },
    }
do
    test(`nor does {name}, if it is read before the wait`, function()
        race(`{LOOK}; {case.look}; {WRITE}`, case.record, 100)
    end)

    test(`nor does {name}`, function()
        race(`{LOOK}; {WRITE}`, case.record, 100)
    end)
end

test("nor does a field that holds a view of the event's own avatar", function()
    local look = "local level = world.read(event.avatar, { fresh = true }).state.level"
    sim.deploy(
        "shop",
        `return \{ visit = function(self, event) {look}; if event.args then {WRITE} end; self.state.level = level end }`
    )
    sim.spawn("sea:bob", { state = { level = 1 } })
    sim.spawn("sky:ada")
    sim.slow("sky:ada", 400)
    sim.spawn("near:shop", { script = "shop" })
    local first = sim.start("near:shop", "visit", { avatar = "sea:bob", args = true })
    sim.advance(100)
    sim.write("sea:bob", { set = { level = 2 } })
    sim.send("near:shop", "visit", { avatar = "sea:bob" })
    sim.wait(first)
    assert(sim.get("near:shop").state.level == 2, "the level went back")
end)
