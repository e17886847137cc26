-- A turn takes effect as one, so a listen or a sensor that it ends and sets again has no gap.

local function open_menu(offer: string)
    sim.deploy("menu", `return \{ offer = function() {offer} end }`)
    sim.spawn("inn:menu", { script = "menu" })
    sim.spawn("inn:seat", { script = "seat", state = { heard = "" } })
    sim.advance(500)
    sim.send("inn:menu", "offer")
    sim.advance(100)
end

test("a listener that listens anew hears the emits that were waiting", function()
    sim.deploy("seat", [[
        local function tune()
            world.unlisten("inn:menu", "line")
            world.listen("inn:menu", "line", "_hear")
        end
        return { _init = tune, _hear = function(self, event) self.state.heard ..= event.args.data; tune() end }
    ]])
    open_menu('for line = 1, 5 do world.emit("line", line) end')
    expect(sim.get("inn:seat").state.heard, "12345")
end)

test("a _missed that fails in passing pauses between its tries, and leaves the list once it succeeds", function()
    sim.deploy("seat", [[return {
        _init = function() world.listen("inn:menu", "line", "_hear") end,
        _hear = function(self, event) self.state.heard ..= event.args.data end,
        _missed = function(self)
            if not self.state.is_ready then
                error({ code = "overloaded", message = "not now" })
            end
            self.state.heard ..= "!"
        end,
    }]])
    open_menu('world.emit("line", string.rep("x", 5000)); world.emit("line", 1)')
    assert(sim.failed("inn:seat")[1].tries <= 3, "it was tried with no pause")
    sim.write("inn:seat", { set = { is_ready = true } })
    sim.advance(5000)
    expect({ sim.get("inn:seat").state.heard, sim.failed("inn:seat") }, { "!1", {} })
end)

test("a sensor that is set anew does not report an avatar as entering twice", function()
    sim.deploy("room", [[return {
        resize = function(self, event) world.sense("_notice"); world.sense("_notice", vector.zero, event.args) end,
        _notice = function(self, event) self.state.inside += #event.args.entered - #event.args.left end,
    }]])
    sim.spawn("inn:room", { script = "room", state = { inside = 0 } })
    for radius = 5, 6 do
        sim.send("inn:room", "resize", { args = radius })
        sim.frame("inn", { cy = vector.one })
        sim.advance(100)
    end
    expect(sim.get("inn:room").state.inside, 1)
end)
