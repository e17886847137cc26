local RELAY = [[local relay = {}
function relay.call(self, event)
    self.state.n += 1
    world.store("marks"):set(event.args.op, self.state.n)
    return world.call(event.args.to, "mark")
end
function relay.count(self, event) return world.read(event.args.to, { fresh = true }).state.n end
return relay]]

local CELL = [[local cell = {}
function cell.mark(self) self.state.n += 1; return self.state.n end
return cell]]

-- One client calls the slow x and the quick y in turn, while the relay reads x.
local function check_order(avatar: string?)
    sim.deploy("relay", RELAY)
    sim.deploy("cell", CELL)
    sim.spawn("a:relay", { script = "relay", state = { n = 0 } })
    sim.spawn("ann")
    for _, id in { "x:cell", "y:cell" } do
        sim.spawn(id, { script = "cell", state = { n = 0 } })
        sim.send("a:relay", "call", { args = { to = id, op = id } })
    end
    sim.slow("x:cell", 100)
    local pending = {}
    local function call(to: string, op: string)
        table.insert(pending, sim.start("a:relay", "call", { avatar = avatar, args = { to = to, op = op } }))
    end
    call("x:cell", "first")
    sim.advance(40)
    table.insert(pending, sim.start("a:relay", "count", { args = { to = "x:cell" } }))
    for i = 1, 8 do
        sim.advance(40)
        call("x:cell", `x{i}`)
        sim.advance(2)
        call("y:cell", `y{i}`)
    end
    for _, it in pending do
        sim.wait(it)
    end
    local marks = sim.store("a:relay", "marks")
    for i = 1, 8 do
        assert(marks[`x{i}`] < marks[`y{i}`], "they were swapped")
    end
end

test("an avatar's events keep their order behind a reader of one's target", function()
    check_order("ann")
end)

test("so do a client's events with no avatar", function()
    check_order(nil)
end)
