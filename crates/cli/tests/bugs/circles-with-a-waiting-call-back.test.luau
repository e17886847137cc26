-- A handler lets go to part a circle, and is then called back by a handler that has to wait.

local race = require("./serial-oracle")

-- `knock` has the peer take its own gate and call `visit`, while `go` calls `busy` there.
local SHOP = [[
    function it.knock(_, event) world.send(event.args.peer, "knock", event.args); world.sleep(3000) end
    function it.visit(self, event)
        self.state.is_visited = true
        world.call(event.args.far, "price")
        self.state.was_visited = self.state.is_visited
    end
    function it.go(self, event)
        self.state.gold -= 1
        world.call(event.args.peer, "busy", event.args)
        return world.call(event.args.far, "back", { name = "deliver", peer = event.args.peer, far = event.args.far })
    end
    function it.audit(self) return { self.state.gold, self.state.stock, (world.count(self.id, "sword")) } end
    function it.double(self, event)
        local stock = self.state.stock
        world.call(event.args.far, "price")
        self.state.stock = 2 * stock
        return it.audit(self)
    end
]]

for name, body in {
    ["writes to another"] = "self.state.stock -= 1; world.write(args.peer, { add = { n = 1 } })",
    ["checks, calls and records"] = 'local stock = self.state.stock; world.call(args.far, "slow_price"); self.state.stock = stock - 1',
    ["trades"] = "world.trade({ with = args.far, give = { apple = 1 } }); self.state.stock -= 1",
    ["gets a gift"] = 'self.state.stock -= 1; world.call(args.far, "late_gift")',
    ["is called back itself"] = 'self.state.stock -= 1; return world.call(args.peer, "back", { name = "audit" })',
} do
    for _, rival in { "audit", "double" } do
        local deliver = `function it.deliver(self, event) local args = event.args; {body} end`
        race(`a call back that {name}, against {rival}`, SHOP .. deliver, { "knock", "go", rival })
    end
end
