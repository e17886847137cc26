-- Bugs 173 and 300, by an independent review: a handler lets go to part a circle with its peer, and then needs its object again.

local race = require("./serial-oracle")

-- `knock` has the peer take its own gate and call `visit`, while `go` calls `busy` there.
local CIRCLE = [[
    function it.knock(_, event) world.send(event.args.peer, "knock", event.args); world.sleep(3000) end
    function it.visit(self, event)
        self.state.is_visited = true
        world.call(event.args.far, "price")
        self.state.was_visited = self.state.is_visited
    end
    function it.take(self) self.state.stock -= 1; return { self.state.stock, self.state.gold } end
    function it.audit(self) return { self.state.gold, self.state.stock, (world.count(self.id, "sword")) } end
    function it.double(self, event)
        local gold = self.state.gold
        world.call(event.args.far, "price")
        self.state.gold = 2 * gold
        return it.audit(self)
    end
]]

local BEFORE = { ["pay"] = "self.state.gold -= 1", ["use nothing"] = "" }
local AFTER = {
    ["get a gift"] = 'world.call(args.far, "gift")',
    ["get two gifts"] = 'world.call(args.far, "gift"); world.call(args.peer, "late_gift")',
    ["be called back"] = 'return world.call(args.far, "back", { name = "take" })',
    ["be called back twice"] = [[
        local answers = {}
        for n = 1, 2 do answers[n] = world.call(args.far, "back", { name = "take" }) end
        return answers]],
    ["call oneself"] = 'return world.call(args.me, "take")',
    ["view oneself"] = 'world.call(args.far, "price"); return world.read(args.me).state.gold',
}

for before, first in BEFORE do
    for after, last in AFTER do
        for _, rival in { "audit", "double" } do
            local go = `function it.go(self, event) local args = event.args; {first}; world.call(args.peer, "busy", args); {last} end`
            race(`{before}, let go and {after}, against {rival}`, CIRCLE .. string.gsub(go, "; ;", ";"), { "knock", "go", rival })
        end
    end
end
