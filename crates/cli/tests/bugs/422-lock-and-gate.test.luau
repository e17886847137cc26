-- One handler holds a lock and then needs the gate. Another holds the gate, and its call back needs the lock.

local known_bug = require("./known_bug")

local DESK = [[return {
    audit = function(self, event) world.lock("books"); world.sleep(100); world.call("far:clerk", event.args) end,
    visit = function(self, event) world.call(event.args, event.args == self.id and "sign" or "relay") end,
    sign = function(self) world.lock("books"); self.state.signed += 1 end,
    relay = function() world.call("near:desk", "sign") end,
    plain = function() end,
    busy = function(self) world.call(self.id, "plain") end,
}]]

local function race(audit: string, callee: string)
    sim.deploy("desk", DESK)
    sim.spawn("near:desk", { script = "desk", state = { signed = 0 } })
    sim.spawn("far:clerk", { script = "desk" })
    local auditor = sim.start("near:desk", "audit", { args = audit })
    sim.advance(20)
    local worked, failure = pcall(sim.wait, sim.start("near:desk", "visit", { args = callee }))
    sim.wait(auditor)
    sim.advance(1000)
    expect(sim.get("near:desk").state.signed, 1)
    if not worked then
        error(`the visit ended with {failure.code}`)
    end
end

for name, callee in { ["a call to oneself"] = "near:desk", ["a call back"] = "far:clerk" } do
    test(`{name} gets a lock whose holder needs no gate`, function()
        race("plain", callee)
    end)

    test(`{name} gets a lock whose holder needs the gate`, known_bug(422, "ended with timeout", function()
        race("busy", callee)
    end))
end
