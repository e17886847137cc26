--!strict
-- Where everything is. A district is a region of 200 objects, and the rest of the world's objects are avatars.
--
-- Most of a district's families run scripts that were written for that district alone. The others run bestsellers,
-- which are the scripts of the first few districts.

local authors = require("./authors")
local families = require("./families")
local residents = require("./residents")
local seeded = require("./seeded")

local pick = seeded.pick

-- `first` is how many of a district's objects come before this family's.
export type Kind = { family: families.Family, number: number, first: number }
export type Object = { id: string, script: string, state: { [string]: any }, items: { [string]: number }? }

local OBJECTS = 200
local AVATAR_SHARE = 3 / 400
local BESTSELLERS = 8
-- How many of a district's 30 families have scripts of their own.
local OWN_SCRIPTS: { [string]: number } = { full = 20, frozen = 8 }

local NO_FIELDS: { [string]: any } = {}

local kinds: { [string]: Kind } = {}
local slots: { Kind } = {}
local followers = 0
for number, family in families.ALL do
    local kind = { family = family, number = number, first = #slots }
    kinds[family.name] = kind
    table.move(table.create(family.count, kind), 1, family.count, #slots + 1, slots)
    followers += if family.follows then family.count else 0
end
assert(#slots == OBJECTS, "the families must fill a district")

local districts = { OBJECTS = OBJECTS, kinds = kinds, count = 0, avatars = 0, performers = 0 }
local own_scripts = 0

-- Must come before any other call.
function districts.lay_out(n: number, variant: string?)
    districts.count = math.floor(n * (1 - AVATAR_SHARE) / OBJECTS + 1e-9)
    districts.avatars = n - districts.count * OBJECTS
    districts.performers = districts.count // families.SPOTLIGHTS_EACH
    own_scripts = OWN_SCRIPTS[variant or "full"]
    assert(districts.count >= 10, "a city needs at least 2,100 --objects")
end

local function has_own_script(district: number, kind: Kind): boolean
    -- The stride mixes the families, which are listed by what they do.
    return district <= BESTSELLERS or (kind.number * 7 + district) % #families.ALL < own_scripts
end

-- The district for which this one's script of that kind was written. The first bestsellers sell most.
local function origin(district: number, kind: Kind): number
    if has_own_script(district, kind) then
        return district
    end
    return pick(district, kind.number, pick(district, 100 + kind.number, BESTSELLERS))
end

function districts.seed(district: number, kind: Kind): number
    return origin(district, kind) * 64 + kind.number
end

-- Creators get scripts in the order of their names, so each creator builds in one or two districts.
local function script_name(district: number, kind: Kind): string
    local name = kind.family.name
    return if kind.family.handlers then string.format("lot%06d-%s", origin(district, kind), name) else name
end

function districts.scripts(): { [string]: string }
    local sources = {}
    for district = 1, districts.count do
        for _, kind in kinds do
            local handlers, seed = kind.family.handlers, districts.seed(district, kind)
            if handlers and has_own_script(district, kind) then
                sources[script_name(district, kind)] = authors.write(seed, handlers, families.constants(seed))
            end
        end
    end
    return sources
end

function districts.id(district: number, kind: Kind, at: number): string
    return "district" .. district .. ":" .. kind.family.name .. "-" .. at
end

-- Numbers the districts' objects from 1.
function districts.serial(district: number, kind: Kind, at: number): number
    return (district - 1) * OBJECTS + kind.first + at
end

function districts.find(serial: number): (number, Kind, number)
    local slot = (serial - 1) % OBJECTS + 1
    return (serial - 1) // OBJECTS + 1, slots[slot], slot - slots[slot].first
end

-- The district whose bank serves an avatar, or with the opposite sign a district's patron. Some banks serve many.
function districts.banker(customer: number): number
    return pick(customer + 1e7, 1, pick(customer + 1e7, 2, districts.count))
end

-- What an object follows. Each lever and each crier has one follower, in another district.
local function source_of(district: number, kind: Kind, at: number): string?
    if kind == kinds.spotlight then
        local is_lit = district <= districts.performers * families.SPOTLIGHTS_EACH
        return if is_lit then residents.PREFIX .. (district - 1) % districts.performers + 1 else nil
    end
    local away = pick(kind.number, at, districts.count - 1)
    local followed = if kind == kinds.gauge then kinds.lever else kinds.crier
    return districts.id((district - 1 + away) % districts.count + 1, followed, at)
end

local function fixture(serial: number): Object
    local district, kind, at = districts.find(serial)
    local state: { [string]: any } = {
        serial = serial,
        label = seeded.thing(serial, 1),
        at = vector.create(pick(serial, 2, 256), pick(serial, 3, 256), pick(serial, 4, 32)),
        tint = pick(serial, 5, 0xFFFFFF),
    }
    for field, value in kind.family.state or NO_FIELDS do
        state[field] = value
    end
    state.source = if kind.family.follows then source_of(district, kind, at) else nil
    state.bank = if kind == kinds.patron then districts.id(districts.banker(-district), kinds.bank, 1) else nil
    local id = districts.id(district, kind, at)
    local object: Object = { id = id, script = script_name(district, kind), state = state }
    if kind == kinds.stall then
        object.items = { [residents.WARES[families.ware(districts.seed(district, kind))]] = families.OPENING_STOCK }
    end
    return object
end

-- The avatars come first and the followers last, so that what they follow is there.
function districts.object(number: number): Object
    if number <= districts.avatars then
        local state = residents.state(number, districts.id(districts.banker(number), kinds.bank, 1))
        return { id = residents.PREFIX .. number, script = "resident", state = state, items = residents.items(number) }
    end
    local at, others = number - districts.avatars - 1, OBJECTS - followers
    if at < districts.count * others then
        return fixture(at // others * OBJECTS + at % others + 1)
    end
    at -= districts.count * others
    return fixture(at // followers * OBJECTS + others + at % followers + 1)
end

return districts
