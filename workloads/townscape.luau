--!strict
-- The objects of the workload `town`, and what must hold of each afterwards.

local common = require("./common")
local crowd = require("./crowd")

local OPENING_COINS, OPENING_STOCK = 1_000_000, 1_000_000_000
local GUILDS = { "Weavers", "Smiths", "Fishers", "Scribes", "Masons" }
local NAMES = { "Ash", "Briony", "Corvin", "Dunstan", "Elowen", "Fenwick", "Gildas" }

local scripted = common.scripted

local town = {}

town.PRICES = { bun = 2, loaf = 5, pie = 12 } :: { [string]: number }
town.CROPS = { north = "leeks", south = "beans", east = "turnips" } :: { [string]: string }
town.TOPICS = {
    rooms = { line = "A bed is four coins a night, %s.", choices = { "Take it", "Too dear" } },
    rumours = { line = "They say the old mill is haunted, %s.", choices = { "Tell me more", "Nonsense", "Goodbye" } },
    weather = { line = "Rain by dusk, %s. Mark my words.", choices = { "Goodbye" } },
} :: { [string]: { line: string, choices: { string } } }

function town.name(badge: number): string
    return NAMES[badge % #NAMES + 1] .. " " .. badge
end

function town.guild(badge: number): string
    return GUILDS[badge % #GUILDS + 1]
end

function town.level(badge: number): number
    return badge % 11 + 1
end

local function has_card(badge: number): boolean
    return badge % 3 == 0
end

function town.is_member(badge: number): boolean
    return badge % #GUILDS < 2 or has_card(badge)
end

local beds, wares, stock = {}, {}, {}
for bed, crop in town.CROPS do
    beds[bed] = { crop = crop, height = 0, is_wet = false, waterings = 0 }
end
for ware, price in town.PRICES do
    wares[ware], stock[ware] = { price = price, sold = 0 }, OPENING_STOCK
end

town.INN = crowd.kind("inn", 25, scripted("innkeeper", { topics = town.TOPICS }))
town.FIRE = crowd.kind("fire", 12, scripted("campfire", { recent = {}, said = 0 }))
town.POST = crowd.kind("post", 10, scripted("quest-post", { reports = 0 }))
town.DARTS = crowd.kind("darts", 5, scripted("dartboard"))
town.PLOT = crowd.kind("plot", 22, scripted("allotment", { beds = beds, waterings = 0 }))
town.CLUB = crowd.kind("club", 15, scripted("club-door", { guilds = { GUILDS[1], GUILDS[2] }, is_open = false }))
town.YARD = crowd.kind("yard", 5, scripted("drill-yard", { drills = 0 }))
town.BAKERY = crowd.kind("bakery", 5, function(id: string): common.Object
    local state = { wares = wares, sales = 0, office = string.split(id, ":")[1] .. ":office-1" }
    return { id = id, script = "bakery", state = state, items = stock }
end)
crowd.kind("office", 1, scripted("tax-office", { turnover = {} }))

function town.citizen(id: string, badge: number): common.Object
    local profile = { name = town.name(badge), guild = town.guild(badge), xp = (town.level(badge) - 1) ^ 2 * 100 + 7 }
    local state = {
        profile = profile,
        outfit = { hat = "felt cap", coat = "oilskin", colours = { 40, 90, badge % 256 } },
        pose = { at = vector.zero, facing = 0, gait = "idle" },
        skills = { archery = 0, fencing = 0 },
        lessons = 0,
    }
    local items = { coins = OPENING_COINS } :: { [string]: number }
    if has_card(badge) then
        items["club-card"] = 1
    end
    return { id = id, script = "citizen", state = state, items = items }
end

function town.audit(found: { [string]: any }): boolean
    local state, items = found.state, found.items
    if state.beds then
        local north: number, south: number = state.beds.north.waterings, state.beds.south.waterings
        return north + south + state.beds.east.waterings == state.waterings
    elseif state.said then
        return #state.recent == math.min(state.said, 6)
    elseif state.wares then
        local takings, sales = 0, 0
        for name, price in town.PRICES do
            local sold: number = state.wares[name].sold
            if items[name] ~= OPENING_STOCK - sold then
                return false
            end
            takings, sales = takings + sold * price, sales + sold
        end
        return takings == (items.coins or 0) and sales == state.sales
    elseif state.profile then
        local worth: number, archery: number = items.coins, state.skills.archery
        for name, price in town.PRICES do
            worth += price * (items[name] or 0)
        end
        return worth == OPENING_COINS and archery + state.skills.fencing == state.lessons
    end
    return true
end

return town
