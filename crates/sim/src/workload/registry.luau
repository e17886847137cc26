-- Each signing adds one to a name's score, and takes the next place in a book. The `stores` checker judges the result.
local registry = {}
local scores, book = world.store("scores"), world.store("book")

type Signing = { tag: string, name: string, other: string, how: string, ms: number, ranks: boolean }

local function listed(name: string): number
    for _, entry in scores:page() do
        if entry.key == name then
            return entry.value
        end
    end
    return 0
end

function registry.sign(self: Self, event: Event): number
    local signing: Signing = event.args
    local how = signing.how
    if how == "late" then
        book:set(signing.tag, { begun = true })
        world.sleep(signing.ms)
    end
    local score = (if signing.ms % 3 == 0 then listed(signing.name) else scores:get(signing.name) or 0) + 1
    if how == "sleep" or how == "late" then
        world.sleep(signing.ms)
        -- This must not excuse writing back the old score.
        if signing.ms % 3 ~= 0 then
            scores:top(3)
        end
    elseif how == "pause" then
        world.read(signing.other, { fresh = true })
    end
    scores:set(signing.name, score)
    local place = 0
    for _, entry in scores:top(100) do
        place += entry.value
    end
    if signing.ranks then
        -- A wrong rank spoils the place, which the checker adds up.
        local ahead = scores:ahead(score, signing.name)
        local own = scores:top(1, ahead)[1]
        local listed_there = scores:top(100)[ahead + 1]
        if not (own and listed_there and own.key == signing.name and listed_there.key == signing.name) then
            place = -1
        end
    end
    book:set(signing.tag, { name = signing.name, score = score, place = place })
    if how == "draft" or how == "fail" then
        world.read(signing.other, { fresh = true })
    end
    assert(how ~= "fail", "this signing fails")
    self.state.signed += 1
    return place
end

return registry
