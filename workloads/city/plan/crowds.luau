--!strict
-- Who is where. One district in a thousand is a venue, and draws a hundred times the mean.
--
-- Each venue's show moves to another district every minute, and its crowd follows within ten seconds. The venues take
-- turns to move. Every avatar chooses anew where to be each 30 seconds, at a venue or elsewhere.

local seeded = require("./seeded")

local DISTRICTS_PER_VENUE = 1_000
local VENUE_TIMES_MEAN = 100
-- A small city's one venue would otherwise draw everyone.
local MOST_AT_VENUES = 0.2
local SHOW_MS = 60_000
local WALK_MS = 10_000
local STAY_MS = 30_000

local crowds = {}

local districts, venues, share_at_venues = 0, 0, 0
-- For each of this lane's avatars: a district, or a venue with the opposite sign; and when it chooses again.
local places: { number }, leaves_ms: { number } = {}, {}

-- Of the other districts, a tenth draw three times as much as the mean of them.
local function choose_place(): number
    if math.random() < share_at_venues then
        return -math.random(venues)
    end
    return if math.random() < 2 / 9 then math.random(districts // 10) * 10 else math.random(districts)
end

function crowds.setup(district_count: number, avatars: number)
    districts = district_count
    venues = math.max(1, math.round(districts / DISTRICTS_PER_VENUE))
    share_at_venues = math.min(venues * VENUE_TIMES_MEAN / districts, MOST_AT_VENUES)
    for avatar = 1, avatars do
        places[avatar] = choose_place()
        leaves_ms[avatar] = math.random() * STAY_MS
    end
end

-- The district that is at this rank of fame. The venues come first, and the rest stay where they are.
function crowds.famous(rank: number, t_ms: number): number
    local show = if rank <= venues then (t_ms + SHOW_MS * (rank - 0.5) / venues) // SHOW_MS else 0
    return seeded.pick(rank, 1_000 + show, districts)
end

-- Where the avatar is now. With `leaves`, it first goes elsewhere.
function crowds.district_of(avatar: number, t_ms: number, leaves: boolean): number
    if leaves or t_ms >= leaves_ms[avatar] then
        places[avatar] = choose_place()
        leaves_ms[avatar] = t_ms + STAY_MS - (t_ms - leaves_ms[avatar]) % STAY_MS
    end
    local place = places[avatar]
    return if place > 0 then place else crowds.famous(-place, t_ms - seeded.pick(avatar, 1, WALK_MS))
end

return crowds
