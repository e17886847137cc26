-- Turns outcomes into text that can be compared, and reports those that differ.

local outcomes = {}

function outcomes.show(value: any): string
    if type(value) ~= "table" then
        return tostring(value)
    end
    local entries = {}
    for key, inner in value do
        table.insert(entries, `{key}={outcomes.show(inner)}`)
    end
    table.sort(entries)
    return "{" .. table.concat(entries, " ") .. "}"
end

-- Takes what `pcall` returns.
function outcomes.of(worked: boolean, result: any): string
    return if worked then outcomes.show(result) else result.code
end

-- A handler that goes beyond its reach usually ends well all the same, so only the log shows that the walk was wrong.
function outcomes.misses(): { [string]: boolean }
    local objects = {}
    for _, line in sim.logs() do
        if string.find(line.text, "more than its code showed", 1, true) then
            objects[line.object] = true
        end
    end
    return objects
end

function outcomes.report(differences: { string })
    assert(#differences == 0, `{#differences} cases differ:\n\n{table.concat(differences, "\n\n", 1, math.min(#differences, 5))}`)
end

return outcomes
