-- A worker looks at its queue, sleeps, and takes the head. It must say whether it means a rival's job too.

local sleepers = require("./sleepers")

for _, jobs in { {}, { "old" } } do
    test(`a worker that has counted {#jobs} jobs takes whichever is first after its sleep`, function()
        sim.deploy("desk", [[return {
            work = function(self)
                self.state.is_working = true
                if #self.state.jobs < 2 then world.sleep(100, { hold = false }) end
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
local function join_and_take(hold: boolean): (any, { string })
    local source = [[return {
        work = function(self)
            if #self.state.jobs > 0 then return "full" end
            table.insert(self.state.jobs, "mine")
            world.sleep(100)
            return table.remove(self.state.jobs, 1)
        end,
        rush = function(self) table.insert(self.state.jobs, 1, "new") end }]]
    sleepers.expect_refusal(source)
    sim.deploy("desk", sleepers.with_hold(source, hold))
    sim.spawn("hall:desk", { script = "desk", state = { jobs = {} } })
    local worker = sim.start("hall:desk", "work")
    sim.advance(50)
    sim.send("hall:desk", "rush")
    local _, taken = pcall(sim.wait, worker)
    return taken, sim.get("hall:desk").state.jobs
end

test("a worker that has joined an empty queue takes whichever job is first", function()
    expect({ join_and_take(false) }, { "new", { "mine" } })
end)

test("a handler that takes its own job back leaves a rival's", function()
    expect({ join_and_take(true) }, { "mine", { "new" } })
end)
