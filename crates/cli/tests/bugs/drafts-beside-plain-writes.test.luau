-- A turn of three fresh reads, 120 ms in all, on an object whose field is written every 70 ms.

local CELL = [[
    local function look() for _, id in { "a:x", "b:x", "c:x" } do world.read(id, { fresh = true }) end end
    return {
        own_first = function(self) local n = self.state.n; look(); self.state.seen = n; return n end,
        own_last = function(self) look(); self.state.seen = self.state.n; return self.state.n end,
        add = function(self) self.state.n += 1 end,
    }]]

local RIVALS = 100

-- Whether the turn ended before its last rival came.
local function race(event: string, rival: () -> ()): boolean
    sim.deploy("cell", CELL)
    sim.spawn("near:cell", { script = "cell", state = { n = 0 } })
    for _, id in { "a:x", "b:x", "c:x" } do
        sim.spawn(id)
        sim.slow(id, 40)
    end
    local pending = sim.start("near:cell", event)
    for _ = 1, RIVALS do
        rival()
        sim.advance(70)
    end
    local worked, result = pcall(sim.wait, pending)
    if not worked then
        expect(result.code, "timeout")
    end
    return worked and result < RIVALS
end

local function write()
    sim.write("near:cell", { add = { n = 1 } })
end

test("a turn that makes its fresh reads first ends beside plain writes", function()
    expect(race("own_last", write), true)
end)

test("one that reads its own object first ends beside events", function()
    expect(race("own_first", function()
        sim.start("near:cell", "add")
    end), true)
end)

test("and beside plain writes", function()
    assert(race("own_first", write), "the turn never ended while they lasted")
end)
