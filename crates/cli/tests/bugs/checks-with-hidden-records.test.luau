-- A check is guarded, however its record is written.

local function case(name, record)
    test(name, function()
        sim.deploy("judge", "return { approve = function() end }")
        sim.deploy("stand", string.format([[
            local stand = {}
            function stand._record(self)
                self.state.winners += 1
            end
            function stand.win(self)
                local book = self.state.book
                if self.state.winners > 0 then
                    return
                end
                world.call("town:judge", "approve")
                %s
            end
            return stand
        ]], record))
        sim.spawn("town:judge", { script = "judge" })
        sim.spawn("fair:stand", { script = "stand", state = { winners = 0, book = "fair:stand" } })
        local events = { sim.start("fair:stand", "win"), sim.start("fair:stand", "win"), sim.start("fair:stand", "win") }
        for _, event in events do
            sim.wait(event)
        end
        expect(sim.get("fair:stand").state.winners, 1)
    end)
end

case("a call by an id from the state", 'world.call(book, "_record")')
case("a method of a proxy", [[
    local proxy = newproxy(true)
    getmetatable(proxy).__namecall = function() self.state.winners += 1 end
    proxy:record()
]])
case("control: a call by self.id", 'world.call(self.id, "_record")')
