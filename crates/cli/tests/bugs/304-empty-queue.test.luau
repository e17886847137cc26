-- A worker finds its queue empty, sleeps, and takes the head. It has read no element, so it loses no update.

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
