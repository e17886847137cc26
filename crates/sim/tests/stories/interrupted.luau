--!nonstrict
-- Handlers whose ends depend on more than their notes.

local desk = {}

function desk._init(self: any)
    if self.state.office then
        self.state.permit = world.call(self.state.office, "grant", nil, { key = "permit", timeout_ms = 20000 })
    end
end

function desk.grant(self: any)
    world.sleep(3000)
    assert(self.state.is_open, "come back later")
    return 7
end

function desk.occupy()
    world.lock("booth")
    world.sleep(8000)
end

function desk.visit(self: any)
    world.lock("booth")
    self.state.n += 1
end

function desk.poke(self: any)
    self.state.n += 1
end

function desk.wind_up()
    world.after(10, "_balk")
end

function desk._balk()
    world.sleep(3000)
    error({ code = "refused", message = "not yet" })
end

function desk.linger(self: any, event: any)
    self.state.n += 1
    world.sleep(event.args)
    return "done"
end

function desk.call_twice(self: any, event: any)
    self.state.n = 1
    world.all({
        function()
            world.call(event.args, "linger", 3000, { timeout_ms = 30000 })
        end,
        function()
            world.call(event.args, "linger", 25000, { hold = false, timeout_ms = 30000 })
        end,
    })
end

function desk.redeem(_: any, event: any)
    world.destroy()
    return world.call(event.args, "linger", 3000, { timeout_ms = 30000 })
end

function desk.outlast(self: any, event: any)
    self.state.n += 1
    world.call(event.args, "linger", 3000, { hold = false, timeout_ms = 30000 })
    self.state.n += 1
end

function desk.open_branch(self: any)
    self.state.n += 1
    world.sleep(3000, { hold = false })
    world.spawn({ name = "branch", script = "till", state = { cents = 500 } })
end

function desk.sell_twice()
    world.emit("sale", "apple", { keep = true })
    world.emit("sale", "apple", { keep = true })
end

function desk.tell(_: any, event: any)
    world.send(event.args, "poke")
end

return desk
