-- The globals of a test file. `step` does one thing in the simulated world, and returns `value, error`.
local step = ...

local tests = {}

local WorldError = {}
function WorldError.__tostring(failure)
    return `{failure.code}: {failure.message}`
end

local function ask(kind, fields)
    local value, failure = step({ [kind] = fields })
    if failure then
        error(setmetatable(failure, WorldError))
    end
    return value
end

local function show(value, depth)
    if type(value) == "string" then
        return `"{value}"`
    elseif type(value) ~= "table" then
        return tostring(value)
    elseif (depth or 0) > 8 then
        return "..."
    end
    local parts, named = {}, {}
    for key, element in value do
        if type(key) == "number" and key <= #value then
            table.insert(parts, show(element, (depth or 0) + 1))
        else
            table.insert(named, `{key} = {show(element, (depth or 0) + 1)}`)
        end
    end
    table.sort(named)
    table.move(named, 1, #named, #parts + 1, parts)
    return if #parts == 0 then "{}" else `\{ {table.concat(parts, ", ")} }`
end

local function same(a, b)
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

function test(name, body)
    assert(type(name) == "string" and type(body) == "function", "test takes a name and a function")
    table.insert(tests, { name = name, body = body })
end

function expect(actual, expected)
    if not same(actual, expected) then
        error(`expected {show(expected)}, got {show(actual)}`, 0)
    end
end

function expect_error(codes, body, ...)
    codes = if type(codes) == "string" then { codes } else codes
    local worked, outcome = pcall(body, ...)
    if worked then
        error(`expected the error {table.concat(codes, " or ")}, got the result {show(outcome)}`, 0)
    elseif getmetatable(outcome) ~= WorldError or not table.find(codes, outcome.code) then
        error(`expected the error {table.concat(codes, " or ")}, got {outcome}`, 0)
    end
    return outcome
end

function print(...)
    local parts = {}
    for index = 1, select("#", ...) do
        local value = select(index, ...)
        parts[index] = if type(value) == "string" then value else show(value)
    end
    ask("print", { text = table.concat(parts, "\t") })
end

sim = {}

-- Each call, with the names of its arguments.
for kind, names in {
    deploy = { "name", "source" },
    spawn = { "id", "object" },
    start = { "id", "name", "event" },
    wait = { "pending" },
    get = { "id" },
    write = { "id", "change" },
    transfer = { "transfer" },
    emits = { "id" },
    logs = {},
    advance = { "ms" },
    now = {},
    slow = { "id", "ms" },
    cut = { "id" },
    crash = { "id" },
    heal = {},
} do
    sim[kind] = function(...)
        local fields = {}
        for index, name in names do
            fields[name] = select(index, ...)
        end
        return ask(kind, fields)
    end
end

function sim.send(...)
    return sim.wait(sim.start(...))
end

-- Runs one test. If it fails, returns why, and the innermost line of the test file on the stack.
local function run(index, chunk)
    local line
    local worked, failure = xpcall(tests[index].body, function(failure)
        local level = 1
        while not line and debug.info(level, "s") do
            line = if debug.info(level, "s") == chunk then debug.info(level, "l") else nil
            level += 1
        end
        return failure
    end)
    if not worked then
        return tostring(failure), line
    end
    return nil
end

return tests, run
