-- A start that has changed something, and then loses a race for an `if_version`, goes on with a new view.

local TAKE = [[
    local desk = world.read("town:desk", { fresh = true })
    local number = desk.state.last + 1
    %s
    world.write(desk.id, { set = { last = number }, if_version = desk.version })
]]

local function race(count: number, before: string, between: string, after: string)
    sim.deploy("locker", string.format([[return {
        _init = function(self)
            self.state.runs += 1
            %s %s %s
        end,
        _ring = function(self) self.state.rings += 1 end,
        look = function() end,
    }]], before, string.format(TAKE, between), after))
    sim.deploy("maker", [[return { make = function(_, event)
        for at = 1, event.args do
            world.spawn({ name = `locker{at}`, script = "locker", state = { runs = 0, rings = 0 } })
        end
    end }]])
    sim.spawn("town:desk", { state = { last = 0 } })
    sim.spawn("town:book", { state = { entries = 0 } })
    sim.spawn("gym:maker", { script = "maker" })
    sim.send("gym:maker", "make", { args = count })
end

local KEEP, RING = "self.state.number = number", "world.after(1, '_ring', true)"
local WAYS = {
    { name = "sets a field", before = "", between = "", after = KEEP },
    { name = "keeps its number first", before = "", between = KEEP, after = "" },
    { name = "sets a timer", before = "", between = RING, after = KEEP, rings = 1 },
    { name = "writes", before = "world.write('town:book', { add = { entries = 1 } })", between = KEEP, after = "", entries = 1 },
}
for _, way in WAYS do
    for _, crash_ms in { 0, 300, 900 } do
        test(`each of 12 that {way.name} gets a number of its own, with a crash after {crash_ms} ms`, function()
            race(12, way.before, way.between, way.after)
            if crash_ms > 0 then
                sim.advance(crash_ms)
                sim.crash("gym:maker")
            end
            sim.advance(60000)
            local taken = {}
            for at = 1, 12 do
                sim.send(`gym:locker{at}`, "look")
                local state = sim.get(`gym:locker{at}`).state
                expect({ state.runs, state.rings }, { 1, way.rings or 0 })
                taken[state.number] = true
            end
            expect(taken, table.create(12, true))
            expect({ sim.get("town:desk").state.last, sim.get("town:book").state.entries }, { 12, 12 * (way.entries or 0) })
        end)
    end
end

local function loser_of_two(between: string): string
    race(2, "", between, "self.state.has_won = true")
    sim.advance(200)
    return if sim.get("gym:locker1").state.has_won then "gym:locker2" else "gym:locker1"
end

local function expect_closed(id: string)
    sim.advance(20000)
    expect_error("conflict", sim.send, id, "look")
    expect(sim.get("town:desk").state.last, 1)
end

for name, between in
    {
        ["has sent its number on"] = "world.after(1, '_ring', number)",
        ["has named a field after it"] = "self.state[`no{number}`] = true",
        ["has read a field by it"] = "self.state.seen = self.state[if number == 1 then 'rings' else 'other']",
        ["has read a store by it"] = "self.state.seen = world.store('keys'):get(`{number}`)",
    }
do
    test(`one that {name} does not go on with another`, function()
        expect_closed(loser_of_two(between))
    end)
end

test("a write to its field is not overwritten", function()
    local loser = loser_of_two(KEEP)
    sim.write(loser, { set = { number = 77 } })
    expect_closed(loser)
    expect(sim.get(loser).state.number, 77)
end)

test("one that has sent its number on is mended by the deploy that its error advises", function()
    local ring = "world.after(1, '_ring', number)"
    local loser = loser_of_two(ring)
    sim.advance(2000)
    local _, failure = pcall(sim.send, loser, "look")
    assert(string.find(failure.message, "reads anew in a loop", 1, true), failure.message)
    sim.deploy("locker", string.format([[return {
        _init = function(self)
            self.state.runs += 1
            while true do
                local desk = world.read("town:desk", { fresh = true })
                local number = desk.state.last + 1
                %s
                if pcall(world.write, desk.id, { set = { last = number }, if_version = desk.version }) then
                    self.state.number = number
                    return
                end
            end
        end,
        _ring = function(self) self.state.rings += 1 end,
        look = function() end,
    }]], ring))
    sim.advance(2000)
    sim.send(loser, "look")
    expect({ sim.get(loser).state.runs, sim.get(loser).state.number, sim.get("town:desk").state.last }, { 1, 2, 2 })
end)

test("one that has sent its number on opens in the end", require("./known_bug")(2304, "it stays closed", function()
    local loser = loser_of_two("world.after(1, '_ring', number)")
    sim.advance(60000)
    assert(pcall(sim.send, loser, "look"), "it stays closed")
end))
