-- One client's requests to an object, while a handler that waits for a slow callee holds it.

local DESK = [[return {
    hold = function(self)
        self.state.trail ..= "held,"
        world.call("far:desk", "nap")
        self.state.trail ..= "freed,"
    end,
    nap = function() world.sleep(1000) end,
    note = function(self, event) self.state.trail ..= "noted,"; self.state.last = event.avatar or "server" end,
    wave = function(self, event) self.state.last = event.avatar or "wave" end,
}]]

-- A note waits for the holder. Says how long the next request took, and who was last.
local function behind_a_note(avatar: string?, next: () -> ()): (number, string)
    sim.deploy("desk", DESK)
    for _, id in { "near:desk", "far:desk" } do
        sim.spawn(id, { script = "desk", state = { trail = "" } })
    end
    sim.start("near:desk", "hold")
    sim.advance(100)
    local noting, began = sim.start("near:desk", "note", { avatar = avatar }), sim.now()
    next()
    local took = sim.now() - began
    sim.wait(noting)
    return took, sim.get("near:desk").state.last
end

local function wave(avatar: string?): () -> ()
    return function()
        sim.send("near:desk", "wave", { avatar = avatar })
    end
end

test("another avatar's event passes one that waits for the gate", function()
    local took, last = behind_a_note("ada", wave("bo"))
    expect({ took < 100, last }, { true, "ada" })
end)

test("so does an event for no avatar", function()
    local took, last = behind_a_note(nil, wave(nil))
    expect({ took < 100, last }, { true, "server" })
end)

test("and a plain write", function()
    local took, last = behind_a_note("ada", function()
        sim.write("near:desk", { set = { last = "written" } })
    end)
    expect({ took < 100, last }, { true, "ada" })
end)

test("and a read", function()
    behind_a_note("ada", function()
        expect(sim.get("near:desk").state.trail, "held,")
    end)
end)

test("the same avatar's event stays behind it", function()
    local took = behind_a_note("ada", wave("ada"))
    assert(took > 800, `it took {took} ms`)
end)
