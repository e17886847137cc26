local captions = require("./captions")

local records = world.store("records")
-- `top` gives the highest numbers, so times are stored negated.
local fastest = world.store("fastest")

local finish = {}

function finish.lap(self: Self, event: AvatarEvent): State
    local ms = 0
    for _, split: number in event.args.splits do
        ms += split
    end
    local record = records:get(event.avatar) or { laps = 0, best = math.huge }
    record.laps += 1
    if ms < record.best then
        record = { laps = record.laps, best = ms, splits = event.args.splits }
        fastest:set(event.avatar, -ms)
    end
    records:set(event.avatar, record)
    local par: number = self.state.par_ms
    local medal = if ms <= par then "gold" elseif ms <= par * 1.25 then "silver" else "bronze"
    world.send(event.avatar, "award", { medal = medal })
    return { time = captions.time(ms), medal = medal, best = record.best, laps = record.laps }
end

function finish.standings(_self: Self): { State }
    local rows: { State } = {}
    for place, entry in fastest:top(5) do
        local ms = -entry.value
        rows[place] = { id = entry.key, ms = ms, text = `{place}. {entry.key} {captions.time(ms)}` }
    end
    return rows
end

return finish
