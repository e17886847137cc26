-- Large tables are decoded late, and a loop keeps its sorted keys. Neither may show in a handler's result, also after a replay.

local STEPS = {
    "note(t.wide.k77.n)",
    "t.wide.k5.n += 1",
    "t.wide.k140.more = { 1 }",
    "t.wide.k9, t.wide.a = nil, true",
    "t.rows[#t.rows + 1] = #t.rows",
    "note(table.remove(t.rows, 3))",
    "t.deep.wide.k3.n = t.wide.k3.n + 1",
    "for key in t.wide do note(key) end",
    "for key in t.wide do t.wide[key .. 'x'] = if key == 'k2' then 1 else nil; note(key) end",
    "for key in event.args.wide do note(key) end; event.args.wide.k1, event.args.wide.b = nil, 1",
    "note(view.deep.wide.k149.n); note(view.wide._secret); note(view.wide.k8._secret)",
    "for key, it in view.wide do note(key); note(type(it) == 'table' and it._secret) end",
    "self.state.copy = view.deep",
    "world.sleep(400, { hold = true }); t = self.state.t",
}

local SCRIPT = [[
    local function look(t) for _, it in t do if type(it) == "table" then look(it) end end end
    return { run = function(self, event)
        local view, sum = world.read("far:board").state, 0
        local function note(it)
            assert(it ~= "hidden" and it ~= "_secret")
            for _, byte in { string.byte(tostring(it), 1, -1) } do sum = (sum * 31 + byte) %% 1000003 end
        end
        local t = self.state.t
        %s
        self.state.sum = sum
    end }
]]

local function large(secret: string?)
    local function wide()
        local map: { [string]: any } = { _secret = secret }
        for at = 1, 150 do
            map[`k{at}`] = { n = at, _secret = secret }
        end
        return map
    end
    return { wide = wide(), deep = { wide = wide() }, rows = table.create(500, 7) }
end

local random = 1
for number = 1, 12 do
    local code = ""
    for at = 1, 9 do
        random = random * 48271 % 2147483647
        code ..= `{STEPS[1 + random % #STEPS]};\n{if at % 3 == 0 then STEPS[#STEPS] else ""}\n`
    end
    test(`handler {number} ends as it would with every table decoded and no crash`, function()
        sim.deploy("late", string.format(SCRIPT, code))
        sim.deploy("early", string.format(SCRIPT, `look(t); look(view); look(event.args);\n{code}`))
        sim.spawn("far:board", { creator = "wren", state = large("hidden") })
        for _, name in { "early", "late" } do
            sim.spawn(`{name}:a`, { script = name, state = { t = large() } })
            sim.start(`{name}:a`, "run", { args = large() })
            sim.advance(200 + 400 * (number % 3))
            if name == "late" then
                sim.crash("late:a")
            end
            sim.advance(10000)
        end
        expect(type(sim.get("early:a").state.sum), "number")
        expect(sim.get("late:a").state, sim.get("early:a").state)
    end)
end
