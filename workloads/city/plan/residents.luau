--!strict
-- What each avatar carries: 2 to 4 KB of state, and 150 to 450 kinds of item. All of it follows from its badge.

local seeded = require("./seeded")

local pick = seeded.pick

local residents = { PREFIX = "resident-", LEVELS = 60, QUESTS_OF_ALL = 12 }

residents.SKILLS = string.split("archery baking climbing dancing fishing foraging mining music riding sailing", " ")
residents.KEYS = { "brass-key", "iron-key", "silver-key", "bone-key", "glass-key", "guild-key" }
residents.WARES = { "apple", "bread", "cider", "firework", "ribbon", "ticket", "tonic" }
residents.KINDS = #seeded.ADJECTIVES * #seeded.NOUNS

local SLOTS = string.split("head face neck shoulders chest back wrists hands waist legs feet pet", " ")
local OPENING_COINS = 10_000_000
-- An avatar's kinds are every seventh from its first. 7 * 343 is 1 more than the number of kinds.
local STRIDE, INVERSE_STRIDE = 7, 343
assert(STRIDE * INVERSE_STRIDE % residents.KINDS == 1, "the stride must fit the number of kinds")

function residents.price(ware: number): number
    return 3 + 4 * ware
end

function residents.level(badge: number): number
    return pick(badge, 1, residents.LEVELS)
end

function residents.name(badge: number): string
    return seeded.thing(badge, 2) .. " " .. badge
end

function residents.skill(badge: number, skill: number): number
    return pick(badge, 10 + skill, 100)
end

function residents.tint(badge: number, slot: number): number
    return pick(badge, 30 + slot, 0xFFFFFF)
end

function residents.slots(badge: number): number
    return 7 + pick(badge, 3, #SLOTS - 7)
end

function residents.quest_name(quest: number): string
    return "the-" .. seeded.noun(quest, 1) .. "-" .. quest
end

function residents.stage(badge: number, quest: number): number
    return pick(badge, 100 + quest, 9)
end

function residents.keys(badge: number, key: number): number
    return pick(badge, 50 + key, 3)
end

-- `kind` is from 0.
function residents.kind_name(kind: number): string
    return seeded.ADJECTIVES[kind // #seeded.NOUNS + 1] .. "-" .. seeded.NOUNS[kind % #seeded.NOUNS + 1]
end

local function first_kind(badge: number): number
    return pick(badge, 4, residents.KINDS)
end

local function kinds_held(badge: number): number
    return 149 + pick(badge, 5, 301)
end

-- The avatar's kinds come first, from place 0, and then all the others.
function residents.kind_at(badge: number, place: number): number
    return (first_kind(badge) + place * STRIDE) % residents.KINDS
end

function residents.held(badge: number, kind: number): number
    local place = (kind - first_kind(badge)) * INVERSE_STRIDE % residents.KINDS
    return if place < kinds_held(badge) then pick(badge, 1_000 + kind, 20) else 0
end

function residents.items(badge: number): { [string]: number }
    local items: { [string]: number } = { coins = OPENING_COINS }
    for place = 0, kinds_held(badge) - 1 do
        local kind = residents.kind_at(badge, place)
        items[residents.kind_name(kind)] = residents.held(badge, kind)
    end
    for key, name in residents.KEYS do
        items[name] = residents.keys(badge, key)
    end
    return items
end

-- The fields that no request changes.
function residents.profile(badge: number): { [string]: any }
    local outfit, skills, quests, friends = {}, {}, {}, {}
    for slot = 1, residents.slots(badge) do
        local item = seeded.thing(badge, 200 + slot)
        outfit[slot] = { slot = SLOTS[slot], item = item, tint = residents.tint(badge, slot) }
    end
    for skill, name in residents.SKILLS do
        skills[name] = residents.skill(badge, skill)
    end
    local history = pick(badge, 6, 34)
    for quest = 1, residents.QUESTS_OF_ALL + 8 + history do
        local giver = seeded.noun(badge, 300 + quest)
        quests[residents.quest_name(quest)] = { stage = residents.stage(badge, quest), giver = giver }
    end
    for friend = 1, 28 + history do
        friends[friend] = residents.PREFIX .. pick(badge, 400 + friend, 3_000_000)
    end
    return {
        badge = badge,
        name = residents.name(badge),
        level = residents.level(badge),
        motto = `Keeper of the {seeded.thing(badge, 7)}, and seeker of the {seeded.thing(badge, 8)}.`,
        settings = { language = "en", chat = "friends", music = pick(badge, 9, 10) / 10, invert_camera = false },
        outfit = outfit,
        skills = skills,
        quests = quests,
        friends = friends,
    }
end

function residents.state(badge: number, bank: string): { [string]: any }
    local state = residents.profile(badge)
    for _, count in { "step", "moves", "xp", "awards", "blessings", "stamps" } do
        state[count] = 0
    end
    state.bank = bank
    state.position = { 0, 0, 0 }
    state.journal = { last = "arrived" }
    return state
end

local function is_same(one: any, other: any): boolean
    if type(one) ~= "table" or type(other) ~= "table" then
        return one == other
    end
    for key in other :: { [any]: any } do
        if one[key] == nil then
            return false
        end
    end
    for key, value in one :: { [any]: any } do
        if not is_same(value, other[key]) then
            return false
        end
    end
    return true
end

-- Whether an avatar still has its whole profile and inventory, and has paid for exactly the wares that it holds.
function residents.audit(state: { [string]: any }, found: { [string]: number }): boolean
    for field, value in residents.profile(state.badge) do
        if not is_same(value, state[field]) then
            return false
        end
    end
    local items = residents.items(state.badge)
    for ware, name in residents.WARES do
        items[name] = found[name]
        items.coins -= (found[name] or 0) * residents.price(ware)
    end
    return is_same(items, found)
end

return residents
