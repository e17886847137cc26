-- A callee that writes in a roundabout way must not be taken for a leaf, whose callers would all get `conflict`.
local PRELUDE = [[
    local function save() world.write("c:plot", { add = { n = 1 } }) end
    local function step(_, done) if not done then save(); return true end end
    local acts = { go = save }
    local looped = setmetatable({}, { __iter = function() return step end })
    local callable = { set = setmetatable({}, { __call = save }) }
    local lazy = setmetatable({}, { __index = function() return save end })
    hidden = setmetatable({}, { __index = function() return save end })
]]

for _, body in
    {
        "local t = { set = save }; t:set()",
        "local t = { set = world.write }; t.set('c:plot', { add = { n = 1 } })",
        "local t = { set = pcall }; t.set(save)",
        "for _ in step do end",
        "for _ in looped do end",
        "callable.set()",
        "lazy.set()",
        "local t = { set = hidden.any }; t.set()",
        "local t = { set = acts[event.args] }; t.set()",
        "local t = { set = self.go }; t.set()",
        "local t = { set = self[event.args] }; t.set()",
        "local t = {}; for _, act in acts do t.set = act end; t.set()",
    }
do
    test(`a call reaches a handler that does: {body}`, function()
        sim.deploy("callee", `{PRELUDE} return \{ go = save, work = function(self, event) {body} end }`)
        sim.deploy("caller", "return { go = function(self) self.state.n += 1; world.call('b:it', 'work', 'go') end }")
        sim.spawn("c:plot")
        sim.spawn("b:it", { script = "callee" })
        sim.spawn("a:it", { script = "caller", state = { n = 0 } })
        sim.send("a:it", "go")
        expect(sim.get("c:plot").state.n, 1)
    end)
end
