--!strict
-- Who is where in the mixes. journal/load-driver.md gives the reason for each number.

local common = require("./common")

local GROUP = 5
-- The world that Lanternfall is built for has 3 million avatars, 400 million objects and 20 million events a second.
local AVATARS_PER_OBJECT = 3 / 400
local AVATARS_PER_EVENT_S = 3 / 20
local AVATAR_SHARE = 0.3
-- In the variant "roaming", more avatars stay for less time, so that a quarter of reads find no replica.
local ROAMING_STAY_MS = 2_000
local ROAMING_AVATARS_PER_EVENT_S = 0.5

export type Kind = { names: { string } }

local crowd = { REGION_OBJECTS = 100 }

-- How ids begin, how long a group stays, and by what share of all regions the popular ones shift in a second.
crowd.style = { region = "w", avatar = "walker-", stay_ms = 20_000, drift_per_s = 0 }

local stay_ms = 0
local slots: { { name: string, make: (id: string) -> common.Object } } = {}
local homes: { number }, region_homes: { number } = {}, {}
local group_region: { number }, group_leaves_ms: { number } = {}, {}

-- An object of a region. `name` begins with its colon.
function crowd.object_id(region: number, name: string): string
    return crowd.style.region .. region .. name
end

function crowd.regions_of(n: number): number
    return math.max(1, math.floor(n * (1 - AVATAR_SHARE) / crowd.REGION_OBJECTS))
end

-- Adds `count` objects to every region.
function crowd.kind(name: string, count: number, make: (id: string) -> common.Object): Kind
    local names = {}
    for number = 1, count do
        names[number] = ":" .. name .. "-" .. number
        table.insert(slots, { name = names[number], make = make })
    end
    return { names = names }
end

-- A workload's `object`: the regions come first, and then the avatars.
function crowd.objects(avatar: (id: string, badge: number) -> common.Object): (i: number, n: number) -> common.Object
    assert(#slots == crowd.REGION_OBJECTS, "the kinds must fill a region")
    return function(i: number, n: number): common.Object
        local badge = i - crowd.regions_of(n) * #slots
        if badge > 0 then
            return avatar(crowd.style.avatar .. badge, badge)
        end
        local slot = slots[(i - 1) % #slots + 1]
        return slot.make(crowd.object_id((i - 1) // #slots + 1, slot.name))
    end
end

-- In the variant "near", the only regions that this lane's avatars visit.
local is_hosted: { boolean }? = nil

-- One region in a hundred draws ten times the mean, nine draw three times, and the rest 0.7 times.
local function draw_any_region(t_ms: number): number
    local draw = math.random()
    local quantile = if draw < 0.1
        then draw / 10
        elseif draw < 0.37 then 0.01 + (draw - 0.1) / 3
        else 0.1 + (draw - 0.37) / 0.7
    local place = (quantile + crowd.style.drift_per_s * t_ms / 1000) % 1
    return math.min(math.floor(place * #region_homes) + 1, #region_homes)
end

local function draw_region(t_ms: number): number
    local region = draw_any_region(t_ms)
    while is_hosted and not is_hosted[region] do
        region = draw_any_region(t_ms)
    end
    return region
end

-- Deals the nodes out to the lanes, and gives this lane the regions of its own.
local function host_regions(ctx: common.Context): { boolean }
    local hosted, nodes, count = {}, {}, 0
    for region, home in region_homes do
        hosted[region] = home % ctx.lanes == ctx.lane - 1
        if hosted[region] and not nodes[home] then
            nodes[home], count = true, count + 1
        end
    end
    assert(count >= 4, "avatars would hardly move between nodes: use at most one lane for every four nodes")
    return hosted
end

-- Returns this lane's avatars. Every GROUP in a row travel together.
function crowd.setup(ctx: common.Context): common.Avatars
    local regions = crowd.regions_of(ctx.n)
    local avatars = ctx.n - regions * crowd.REGION_OBJECTS
    local is_roaming = ctx.variant == "roaming"
    local per_event_s = if is_roaming then ROAMING_AVATARS_PER_EVENT_S else AVATARS_PER_EVENT_S
    stay_ms = if is_roaming then ROAMING_STAY_MS else crowd.style.stay_ms
    local wanted = math.max(ctx.n * AVATARS_PER_OBJECT, ctx.rate * per_event_s, ctx.lanes * GROUP * 4)
    local online = math.min(avatars, math.ceil(wanted))
    assert(online >= ctx.lanes * GROUP * 2, "too few avatars for the drivers: use more --objects")

    local mine = common.avatars(ctx, crowd.style.avatar, online)
    mine.count -= mine.count % (GROUP * 2)
    homes = table.move(mine.homes, 1, mine.count, 1, {})
    region_homes = common.homes(ctx, regions, function(region: number): string
        return crowd.object_id(region, ":any")
    end)
    is_hosted = if ctx.variant == "near" then host_regions(ctx) else nil
    for group = 1, mine.count // GROUP do
        group_region[group] = draw_region(0)
        group_leaves_ms[group] = math.random() * stay_ms
    end
    return mine
end

-- A random avatar and the region that it is in, which another node owns.
local function visitor(t_ms: number): (number, number)
    local avatar, region = 0, 0
    -- A world of one or two regions may have no such pair.
    for _ = 1, 100 do
        avatar = math.random(#homes)
        local group = (avatar - 1) // GROUP + 1
        while t_ms >= group_leaves_ms[group] do
            group_region[group] = draw_region(t_ms)
            group_leaves_ms[group] += stay_ms
        end
        region = group_region[group]
        if region_homes[region] ~= homes[avatar] then
            break
        end
    end
    return avatar, region
end

-- An avatar, an object of this kind in its region, and that region if the object is the kind's busiest there.
function crowd.meeting(t_ms: number, of: Kind): (number, string, number?)
    local avatar, region = visitor(t_ms)
    if math.random() < 0.8 then
        return avatar, crowd.object_id(region, of.names[1]), region
    end
    return avatar, crowd.object_id(region, of.names[math.random(2, #of.names)]), nil
end

-- The first of ten avatars in a row: this one's group and a rival group, which is in some other region.
function crowd.first_of_match(avatar: number): number
    return avatar - (avatar - 1) % (GROUP * 2)
end

return crowd
