-- The globals of a test file. `step` does one thing in the simulated world, and returns `value, error`.
-- `resolve` gives the name of the module that a path means, and `load_module` compiles its file.
--# selene: allow(global_usage)
type Resolve = (asker: string?, path: string) -> string?
type Load = (name: string, globals: any) -> () -> any
local step: (call: { [string]: any }) -> (any, any), resolve: Resolve, load_module: Load = ...

local tests: { { name: string, body: () -> ...any } } = {}

local WorldError = {}
function WorldError.__tostring(failure: WorldError): string
    return `{failure.code}: {failure.message}{if failure.had_effect then " (had_effect)" else ""}`
end

local function ask(kind: string, fields: { [string]: any }): any
    local value, failure = step({ [kind] = fields })
    if failure then
        error(setmetatable(failure, WorldError))
    end
    return value
end

local function show(value: any, depth: number?): string
    if type(value) == "string" then
        return `"{value}"`
    elseif type(value) == "vector" then
        return `vector.create({value})`
    elseif type(value) ~= "table" then
        return tostring(value)
    elseif (depth or 0) > 8 then
        return "..."
    end
    local parts, named = {}, {}
    for index, element in ipairs(value) do
        parts[index] = show(element, (depth or 0) + 1)
    end
    -- An element after a gap is shown with its index.
    for key, element in value do
        if parts[key] == nil then
            local label = if type(key) == "string" then key else `[{key}]`
            table.insert(named, `{label} = {show(element, (depth or 0) + 1)}`)
        end
    end
    table.sort(named)
    table.move(named, 1, #named, #parts + 1, parts)
    return if #parts == 0 then "{}" else `\{ {table.concat(parts, ", ")} }`
end

local function same(a: any, b: any): boolean
    if type(a) ~= "table" or type(b) ~= "table" then
        return a == b
    end
    for key, value in a do
        if not same(value, b[key]) then
            return false
        end
    end
    for key in b do
        if a[key] == nil then
            return false
        end
    end
    return true
end

function _G.test(name: string, body: () -> ())
    assert(type(name) == "string" and type(body) == "function", "test takes a name and a function")
    table.insert(tests, { name = name, body = body })
end

function _G.expect(actual: any, expected: any)
    if not same(actual, expected) then
        error(`expected {show(expected)}, got {show(actual)}`, 0)
    end
end

function _G.expect_error(codes: any, body: (...any) -> ...any, ...: any): WorldError
    codes = if type(codes) == "string" then { codes } else codes
    local worked, outcome = pcall(body, ...)
    if worked then
        error(`expected the error {table.concat(codes, " or ")}, got the result {show(outcome)}`, 0)
    elseif getmetatable(outcome) ~= WorldError or not table.find(codes, outcome.code) then
        error(`expected the error {table.concat(codes, " or ")}, got {outcome}`, 0)
    end
    return outcome
end

function _G.print(...: any)
    local parts = {}
    for index = 1, select("#", ...) do
        local value = select(index, ...)
        parts[index] = if type(value) == "string" then value else show(value)
    end
    ask("print", { text = table.concat(parts, "\t") })
end

local modules: { [string]: any } = {}
local loading: { [string]: boolean } = {}
local function require_in(asker: string?): (path: string) -> any
    return function(path: string): any
        local name = assert(resolve(asker, path), 'write require("./name")') :: string
        if modules[name] == nil then
            assert(not loading[name], `cannot require {path}: modules may not require each other in a circle`)
            local module = load_module(name, setmetatable({ require = require_in(name) }, { __index = _G, __newindex = _G }))
            loading[name] = true
            local ok, value = pcall(module)
            loading[name] = false
            modules[name] = if ok then value else error(value, 0)
        end
        return modules[name]
    end
end
_G.require = require_in(nil)

local sim: { [string]: (...any) -> any } = {}
_G.sim = sim

-- Each call, with the names of its arguments.
local CALLS: { [string]: { string } } = {
    deploy = { "name", "source" },
    spawn = { "id", "object" },
    start = { "id", "name", "event" },
    wait = { "pending" },
    get = { "id" },
    write = { "id", "change" },
    transfer = { "transfer" },
    place_thing = { "avatar", "item", "region" },
    pack = { "id" },
    withdraw = { "id", "avatar" },
    store = { "id", "name" },
    frame = { "region", "positions" },
    place = { "avatar", "region" },
    failed = { "id" },
    retry_failed = { "id", "number" },
    emits = { "id" },
    emits_to = { "avatar" },
    feed = {},
    logs = {},
    advance = { "ms" },
    now = {},
    slow = { "id", "ms" },
    cut = { "id" },
    crash = { "id" },
    heal = {},
}
for kind, names in CALLS do
    sim[kind] = function(...: any): any
        local fields = {}
        for index, name in names do
            fields[name] = select(index, ...)
        end
        return ask(kind, fields)
    end
end

function sim.send(...: any): any
    return sim.wait(sim.start(...))
end

-- Runs one test. If it fails, returns why, and the innermost line of the test file on the stack.
local function run(index: number, chunk: string): (string?, number?)
    local line: number?
    local worked, failure = xpcall(tests[index].body, function(raised: any): any
        local level = 1
        while not line and debug.info(level, "s") do
            line = if debug.info(level, "s") == chunk then debug.info(level, "l") else nil
            level += 1
        end
        return raised
    end)
    if not worked then
        return tostring(failure), line
    end
    return nil
end

return tests, run
