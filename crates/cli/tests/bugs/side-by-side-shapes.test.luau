-- Handlers that are drawn from the shapes which the manual runs side by side never go one at a time.

local RIVALS, ROUND_TRIP_MS = 16, 40

local CHECKS = {
    "",
    'if self.state.is_closed then error("closed") end',
    "if self.state.price < 1 then return end",
    "local _price = self.state.price * 2",
}
local COUNTS = { "self.state.sold += 1", "self.state.sold = self.state.sold + 1; self.state.last = event.avatar" }
-- After a call, only `+=` and `-=` are counts.
local LATE_COUNTS = { "self.state.sold += 1", 'self.state.sold += 2; self.state.sold -= 1; world.emit("sold")' }
local EDITS = { "table.insert(self.state.list, event.avatar)", "for _ = 1, 2 do self.state.sold += 1 end" }
local KEYS = { 'world.store("seats"):set(event.avatar, 1)' }
local TRADES = { "world.trade({ with = event.avatar, give = { apple = 1 } })" }
local CALLS = {
    'world.call("far:clerk", "note")',
    'world.call("far:clerk", "note", event.avatar)',
    'world.write("far:clerk", { add = { n = 1 } })',
}
local READS = { "", "world.read(event.avatar)", "pcall(world.read, event.avatar, { fresh = true })" }
local ENDS = { "", 'return "done"' }

local SHAPES = {
    ["checks, trades and records"] = { CHECKS, TRADES, { COUNTS[1], COUNTS[2], EDITS[1], EDITS[2], KEYS[1] }, ENDS },
    ["counts, calls and returns"] = { CHECKS, { COUNTS[1], COUNTS[2], EDITS[1], EDITS[2] }, CALLS, READS, ENDS },
    ["trades, calls and returns"] = { CHECKS, TRADES, CALLS, ENDS },
    ["reads a price, calls and counts"] = { CHECKS, CALLS, LATE_COUNTS, ENDS },
    ["records under a key of its own"] = { { 'if world.store("seats"):get(event.avatar) then return end' }, CALLS, KEYS, ENDS },
}

local function draw(parts: { { string } }, seed: number): string
    local lines = {}
    for index, choices in parts do
        seed = (seed * 16807 + 12345) % 2147483647
        lines[index] = choices[seed // 7 % #choices + 1]
    end
    return table.concat(lines, "\n")
end

for shape, parts in SHAPES do
    for seed = 1, 10 do
        test(`a handler that {shape} runs side by side, with seed {seed}`, function()
            local body = draw(parts, seed * 7919)
            sim.slow("far:clerk", ROUND_TRIP_MS)
            sim.deploy("clerk", "return { note = function(self) self.state.n += 1 end }")
            sim.deploy("shop", `return \{ visit = function(self, event)\n{body}\nend \}`)
            sim.spawn("far:clerk", { script = "clerk", state = { n = 0 } })
            sim.spawn("near:shop", { script = "shop", state = { price = 1, sold = 0, list = {} }, items = { apple = 99 } })
            for index = 0, RIVALS do
                sim.spawn(`far:guest{index}`)
            end
            sim.send("near:shop", "visit", { avatar = "far:guest0" })
            local pending, began = {}, sim.now()
            for index = 1, RIVALS do
                pending[index] = sim.start("near:shop", "visit", { avatar = `far:guest{index}` })
            end
            for _, one in pending do
                sim.wait(one)
            end
            local took = sim.now() - began
            assert(took < RIVALS * ROUND_TRIP_MS / 2, `they took {took} ms:\n{body}`)
        end)
    end
end
