-- A worker finds its queue empty, sleeps, and takes the head. It has read no element, so it loses no update.

local known_bug = require("./known_bug")

for _, jobs in { {}, { "old" } } do
    test(`a worker that has counted {#jobs} jobs takes whichever is first after its sleep`, function()
        sim.deploy("desk", [[return {
            work = function(self)
                self.state.is_working = true
                if #self.state.jobs < 2 then world.sleep(100) end
                return table.remove(self.state.jobs, 1)
            end,
            rush = function(self) table.insert(self.state.jobs, 1, "new") end }]])
        sim.spawn("hall:desk", { script = "desk", state = { jobs = jobs } })
        local worker = sim.start("hall:desk", "work")
        sim.advance(50)
        sim.send("hall:desk", "rush")
        expect(sim.wait(worker), "new")
    end)
end

-- The same steps with two meanings: one handler takes whichever job is first, and the other means to take back its own.
local function join_and_take(): (any, { string })
    sim.deploy("desk", [[return {
        work = function(self)
            if #self.state.jobs > 0 then return "full" end
            table.insert(self.state.jobs, "mine")
            world.sleep(100)
            return table.remove(self.state.jobs, 1)
        end,
        rush = function(self) table.insert(self.state.jobs, 1, "new") end }]])
    sim.spawn("hall:desk", { script = "desk", state = { jobs = {} } })
    local worker = sim.start("hall:desk", "work")
    sim.advance(50)
    sim.send("hall:desk", "rush")
    local _, taken = pcall(sim.wait, worker)
    return taken, sim.get("hall:desk").state.jobs
end

test("a worker that has joined an empty queue takes whichever job is first", function()
    expect({ join_and_take() }, { "new", { "mine" } })
end)

test("a handler that takes its own job back leaves a rival's", known_bug(304, "the rival's job is gone", function()
    local _, jobs = join_and_take()
    assert(table.find(jobs, "new"), "the rival's job is gone")
end))
