-- Sends a value through one or two ordinary idioms, with waits between any statements, and then uses it. The handler runs at an idle
-- object as it is written, and again with `hold = true` at its first wait. A few also lose their server meanwhile.

local outcomes = require("./outcomes")

local CASES = 40

-- Each row has a name, a value, and the ways to use that value as `$`.
local VALUES = {
    {
        "id",
        '"far:a"',
        "world.write($, { add = { n = 1 } })",
        'world.send($, "bump")',
        'out = world.call($, "price")',
        "out = world.read($, { fresh = true }).state.k",
        "world.trade({ with = $, give = { coins = 1 } })",
    },
    {
        "field",
        '"x"',
        "self.state[$] = 0",
        "out = self.state[$]",
        "self.state[$] += 2",
    },
    {
        "key",
        '"p"',
        "rows:set($, { n = 5 })",
        "out = rows:get($)",
        "rows:get($).n += 1",
    },
    {
        "timer",
        '"_t"',
        "world.after(50, $)",
    },
    {
        "store",
        "rows",
        '$:set("q", { n = 2 })',
        '$:get("p").n += 1',
        "out = $:count()",
    },
    {
        "row",
        'rows:get("p")',
        "$.n += 1",
        "table.clear($)",
        "$.m = 1",
    },
    {
        "table",
        "self.state.list",
        "table.insert($, 4)",
        "$[1] = 9",
        "table.sort($)",
        "out = table.remove($)",
    },
    {
        "state",
        "self.state",
        "$.x = 7",
        "$.x += 1",
        "out = $.x",
    },
    {
        "leg",
        '{ with = "far:a", give = { coins = 1 } }',
        "world.trade($)",
        "world.trade({ $ })",
    },
    {
        "legs",
        '{ { with = "far:a", give = { coins = 1 } } }',
        "world.trade($)",
    },
    {
        "function",
        "function() self.state.x = 3 end",
        "$()",
        "pcall($)",
        "world.all({ $ })",
    },
    {
        "winners",
        '{ "far:a", "far:b", "far:a", "far:b" }',
        'local jobs = {}; for at, id in $ do jobs[at] = function() return (pcall(world.trade, { with = id, give = { coins = 9 } })) end end; world.all(jobs); out = world.count(self.id, "coins")',
    },
}

-- Each row has a name and statements. In those, `$` is the value that comes in, `@` the name under which it goes on, `#` a new
-- name, and `%` the operator `#`.
local CARRIERS = {
    { "local", "local @ = $" },
    { "assigned", "local @", "@ = $" },
    { "field", "local # = {}", "#.it = $", "local @ = #.it" },
    { "constructor", "local # = { it = $, n = 0 }", "local @ = #.it" },
    { "list", "local # = {}", "table.insert(#, $)", "local @ = #[1]" },
    { "appended", "local # = {}", "#[%# + 1] = $", "local @ = #[%#]" },
    { "removed", "local # = { $ }", "local @ = table.remove(#)" },
    { "copied by a loop", "local # = {}", "for k, v in $ do #[k] = v end", "local @ = #" },
    { "filled by a loop", "local # = {}", "for _, v in $ do table.insert(#, v) end", "local @ = #" },
    { "loop's value", "local # = { $ }", "local @", "for _, v in # do @ = v end" },
    { "loop's key", "local # = { [$] = 0 }", "for @ in # do" },
    { "literal key", "local # = { x = 0, p = 0, _t = 0 }", "for @ in # do if @ ~= $ then continue end" },
    { "cloned", "local # = { $ }", "local @ = table.clone(#)[1]" },
    { "moved", "local # = {}", "table.move({ $ }, 1, 1, 1, #)", "local @ = #[1]" },
    { "created", "local # = table.create(2, $)", "local @ = #[2]" },
    { "packed", "local # = table.pack($)", "local @ = #[1]" },
    { "unpacked", "local # = { 1, 2, 3, 4, 5, $ }", "local function #f(a, b, c, d, e, f) return f end", "local @ = #f(table.unpack(#))" },
    { "selected", "local @ = select(2, 1, $)" },
    { "returned", "local function #() return 1, $ end", "local _, @ = #()" },
    { "upvalue", "local #", "local function #f() return # end", "# = $", "local @ = #f()" },
    { "set by a closure", "local @", "local function #() @ = $ end", "#()" },
    { "protected", "local _, @ = pcall(function() return $ end)" },
    { "asserted", "local @ = assert($)" },
    { "branch", 'local # = world.all({ function() return $ end, function() world.write("far:b", {}) end })', "local @ = #[1]" },
    { "fallback", "local # = {}", "local #m = setmetatable({}, { __index = # })", "#.it = $", "local @ = #m.it" },
    { "raw", "local # = {}", 'rawset(#, "it", $)', 'local @ = rawget(#, "it")' },
    { "next", "local # = { $ }", "local _, @ = next(#)" },
    { "or", "local @ = event.args or $" },
    { "through the state", "self.state.kept = $", "local @ = self.state.kept" },
    { "through a row", 'rows:set("k", { it = $ })', 'local @ = rows:get("k").it' },
    { "inside a row", 'local # = rows:get("r")', "#.it = $", "local @ = #.it" },
    { "inside a field", "self.state.map.it = $", "local @ = self.state.map.it" },
    { "inside a field, twice", "self.state.map.it = { it = $ }", "local @ = self.state.map.it.it" },
}

local WRITE = 'world.write("far:b", { add = { n = 1 } }%s)'

local HEAD = [[
local rows, o = world.store("rows"), {}
function o._t(self) self.state.fired = true end
function o.seed() rows:set("p", { n = 1 }); rows:set("r", { n = 1 }) end
]]

-- The first wait has `HOLD` in place of its options.
local function draw(): string
    local value = VALUES[math.random(#VALUES)]
    local lines, loops, steps = { `local v0 = {value[2]}` }, 0, if math.random(3) == 1 then 2 else 1
    for step = 1, steps do
        local carrier = CARRIERS[math.random(#CARRIERS)]
        local names = { ["$"] = `v{step - 1}`, ["@"] = `v{step}`, ["#"] = `t{step}`, ["%"] = "#" }
        for at = 2, #carrier do
            table.insert(lines, (string.gsub(carrier[at], "[$@#%%]", names)))
            loops += if string.find(carrier[at], "^for @") then 1 else 0
        end
    end
    table.insert(lines, (string.gsub(value[math.random(3, #value)], "%$", `v{steps}`)))
    if math.random(2) == 1 then
        table.insert(lines, math.random(#lines), string.format(WRITE, ""))
    end
    local first_wait = #lines
    for at = #lines, 1, -1 do
        first_wait = if string.find(lines[at], "world.write(\"far:b\"", 1, true) then at else first_wait
    end
    table.insert(lines, math.random(first_wait), string.format(WRITE, "HOLD"))
    return `local out\n{table.concat(lines, "\n")}{string.rep("\nend", loops)}\n{string.format(WRITE, "")}\nreturn out`
end

local function run(id: string, script: string, handler: string, crashes: boolean): string
    sim.spawn(id, { script = script, items = { coins = 9 }, state = { x = 1, list = { 3, 1 }, map = {} } })
    sim.send(id, "seed")
    local pending = sim.start(id, handler)
    if crashes then
        sim.advance(math.random(20))
        sim.crash(id)
    end
    local answer = outcomes.of(pcall(sim.wait, pending))
    sim.advance(if crashes then 1500 else 100)
    local object = sim.get(id)
    return outcomes.show({ answer, object.state, object.items, sim.store(id, "rows") })
end

return function(batch: number)
    math.randomseed(batch)
    sim.deploy("far", "return { bump = function() end, price = function() return 7 end }")
    sim.spawn("far:a", { script = "far", state = { k = 3 } })
    sim.spawn("far:b")
    local differences, compared = {}, 0
    for case = 1, CASES do
        local body, script = draw(), `s{case}`
        local free, held = string.gsub(body, "HOLD", ""), string.gsub(body, "HOLD", ", { hold = true }")
        local source = `{HEAD}function o.free(self, event)\n{free}\nend\nfunction o.held(self, event)\n{held}\nend\nreturn o`
        if pcall(sim.deploy, script, source) then
            compared += 1
            local expected = run(`home:held{case}`, script, "held", false)
            local got = run(`home:free{case}`, script, "free", case % 20 == 0)
            if got ~= expected then
                table.insert(differences, `{free}\ngives {got}\nand not {expected}`)
            elseif outcomes.misses()[`home:free{case}`] then
                table.insert(differences, `{free}\ngoes beyond its reach`)
            end
        end
    end
    assert(compared > CASES / 2, "most cases were not deployed")
    outcomes.report(differences)
end
