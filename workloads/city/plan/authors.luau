--!strict
-- Writes a creator's script from a family's handlers and a seed.
--
-- Each script gets its own way to work out a number and a line of text, with its own names, constants and tables.
-- Every answer carries that number or that line, and the driver works them out too, so an answer shows whose code ran.
-- Further handlers, which players seldom use, then bring the script to a size between 1 and 4 KB.

local seeded = require("./seeded")

local pick, thing = seeded.pick, seeded.thing

-- `source` defines the function `@worth` or `@say`, and `value` gives what that function returns.
type Way<T> = { source: (seed: number) -> string, value: (seed: number, level: number) -> T }

local LEAST_BYTES, MOST_BYTES = 1_024, 4_096

local function listed(count: number, separator: string, entry: (at: number) -> string): string
    local entries = {}
    for at = 1, count do
        entries[at] = entry(at)
    end
    return table.concat(entries, separator)
end

local function base(seed: number): number
    return 10 + pick(seed, 10, 900)
end

local function step(seed: number): number
    return 1 + pick(seed, 11, 14)
end

local function length(seed: number): number
    return 2 + pick(seed, 12, 4)
end

local function prize(seed: number, at: number): number
    return pick(seed, 20 + at, 5_000)
end

local WORTHS: { Way<number> } = {
    {
        source = function(seed)
            return `local BASE, STEP = {base(seed)}, {step(seed)}\n\n`
                .. "local function @worth(level)\n    return math.min(BASE + level * STEP, 2 * BASE + 200)\nend"
        end,
        value = function(seed, level)
            return math.min(base(seed) + level * step(seed), 2 * base(seed) + 200)
        end,
    },
    {
        source = function(seed)
            local tiers = listed(length(seed), "\n", function(at)
                return `    \{ from = {(at - 1) * step(seed)}, prize = {prize(seed, at)} },`
            end)
            return `local TIERS = \{\n{tiers}\n}\n\nlocal function @worth(level)\n    local prize = 0\n`
                .. "    for _, tier in ipairs(TIERS) do\n        if level >= tier.from then\n"
                .. "            prize = tier.prize\n        end\n    end\n    return prize\nend"
        end,
        value = function(seed, level)
            return prize(seed, math.min(level // step(seed) + 1, length(seed)))
        end,
    },
    {
        source = function(seed)
            return `local function @worth(level)\n    local total = {base(seed)}\n    for _ = 1, level // 10 do\n`
                .. `        total += total // {step(seed)}\n    end\n    return total\nend`
        end,
        value = function(seed, level)
            local total = base(seed)
            for _ = 1, level // 10 do
                total += total // step(seed)
            end
            return total
        end,
    },
    {
        source = function(seed)
            local branches = listed(length(seed), "\n    else", function(at)
                return `if level < {at * step(seed)} then\n        return {prize(seed, at)}`
            end)
            return `local function @worth(level)\n    {branches}\n    end\n    return {base(seed)} + level\nend`
        end,
        value = function(seed, level)
            local at = level // step(seed) + 1
            return if at <= length(seed) then prize(seed, at) else base(seed) + level
        end,
    },
    {
        source = function(seed)
            local wheel = listed(length(seed) * 2, ", ", function(at)
                return tostring(prize(seed, at))
            end)
            return `local WHEEL = \{ {wheel} }\n\n`
                .. `local function @worth(level)\n    return WHEEL[level % #WHEEL + 1]\nend`
        end,
        value = function(seed, level)
            return prize(seed, level % (length(seed) * 2) + 1)
        end,
    },
    {
        source = function(seed)
            return `local CURVE = \{ scale = {base(seed)}, floor = {step(seed)} }\n\nlocal function @worth(level)\n`
                .. "    return math.floor(math.sqrt(level) * CURVE.scale) + CURVE.floor\nend"
        end,
        value = function(seed, level)
            return math.floor(math.sqrt(level) * base(seed)) + step(seed)
        end,
    },
    {
        source = function(seed)
            local bonuses = listed(length(seed), "\n", function(at)
                return `    {seeded.noun(seed, 30)}_{at} = \{ every = {at + 1}, adds = {prize(seed, at)} },`
            end)
            return `local BONUSES = \{\n{bonuses}\n}\n\nlocal function @worth(level)\n    local total = {base(seed)}\n`
                .. "    for _, bonus in pairs(BONUSES) do\n        if level % bonus.every == 0 then\n"
                .. "            total += bonus.adds\n        end\n    end\n    return total\nend"
        end,
        value = function(seed, level)
            local total = base(seed)
            for at = 1, length(seed) do
                total += if level % (at + 1) == 0 then prize(seed, at) else 0
            end
            return total
        end,
    },
}

local function lines(seed: number): number
    return 2 + pick(seed, 13, 4)
end

local SAYS: { Way<string> } = {
    {
        source = function(seed)
            local all = listed(lines(seed), "\n", function(at)
                return `    "Mind the {thing(seed, 40 + at)}!",`
            end)
            return `local LINES = \{\n{all}\n}\n\nlocal function @say(level)\n    return LINES[level % #LINES + 1]\nend`
        end,
        value = function(seed, level)
            return `Mind the {thing(seed, 41 + level % lines(seed))}!`
        end,
    },
    {
        source = function(seed)
            local titles = listed(lines(seed), ", ", function(at)
                return `"{seeded.adjective(seed, 40 + at)}"`
            end)
            return `local TITLES = \{ {titles} }\n\nlocal function @say(level)\n`
                .. "    local title = TITLES[math.min(level // 12 + 1, #TITLES)]\n"
                .. `    return string.format("Well met, %s {seeded.noun(seed, 40)} of rank %d", title, level)\nend`
        end,
        value = function(seed, level)
            local title = seeded.adjective(seed, 40 + math.min(level // 12 + 1, lines(seed)))
            return `Well met, {title} {seeded.noun(seed, 40)} of rank {level}`
        end,
    },
    {
        source = function(seed)
            return `local SIGN = "{thing(seed, 40)}"\n\nlocal function @say(level)\n`
                .. `    local sign = if level > {step(seed) * 4} then SIGN:upper() else SIGN\n`
                .. '    return "The " .. sign .. " " .. string.rep("*", level // 15)\nend'
        end,
        value = function(seed, level)
            local sign = if level > step(seed) * 4 then thing(seed, 40):upper() else thing(seed, 40)
            return `The {sign} {string.rep("*", level // 15)}`
        end,
    },
    {
        source = function(seed)
            return `local TEMPLATE = "Only $count more until the $prize"\n\nlocal function @say(level)\n`
                .. `    local words = \{ count = {base(seed) + 60} - level, prize = "{thing(seed, 40)}" }\n`
                .. '    return (TEMPLATE:gsub("%$(%a+)", words))\nend'
        end,
        value = function(seed, level)
            return `Only {base(seed) + 60 - level} more until the {thing(seed, 40)}`
        end,
    },
    {
        source = function(seed)
            local stock = listed(lines(seed), ", ", function(at)
                return `"{seeded.noun(seed, 40 + at)}"`
            end)
            return `local UNLOCKS = \{ {stock} }\n\nlocal function @say(level)\n    local unlocked = \{}\n`
                .. "    for index = 1, math.min(level // 10 + 1, #UNLOCKS) do\n"
                .. "        table.insert(unlocked, UNLOCKS[index])\n    end\n"
                .. '    return "Unlocked: " .. table.concat(unlocked, ", ")\nend'
        end,
        value = function(seed, level)
            return "Unlocked: "
                .. listed(math.min(level // 10 + 1, lines(seed)), ", ", function(at)
                    return seeded.noun(seed, 40 + at)
                end)
        end,
    },
}

-- In these, `@n` is a fresh number, `@thing` and `@noun` are fresh words, and `@rows` is a fresh table's entries.
local EXTRAS = {
    [[
local CATALOGUE = {
@rows
}

function @it.browse(self, event)
    local found = {}
    for _, entry in CATALOGUE do
        if entry.cost <= (event.args or @n0) then
            table.insert(found, entry.name)
        end
    end
    return found
end]],
    [[
local LOOT = {
@rows
}

function @it.rummage(self, event)
    local find = LOOT[math.random(#LOOT)]
    world.emit("found", { name = find.name, by = event.avatar })
    return find.name
end]],
    [[
function @it.rename(self, event)
    local label = tostring(event.args):gsub("^%s+", ""):gsub("%s+$", "")
    if #label == 0 or #label > @n then
        error({ code = "invalid", message = "the @thing needs a shorter name" })
    end
    self.state.label = label
end]],
    [[
function @it.tip(self, event)
    local coins = math.clamp(event.args.coins, 1, @n0)
    world.trade({ with = event.avatar, take = { coins = coins } })
    self.state.tips = (self.state.tips or 0) + coins
    return "The @thing thanks you."
end]],
    [[
function @it.sparkle(self, event)
    self.state.effect = { name = "@noun", strength = @n }
    world.after(@n00, "_fade")
end

function @it._fade(self)
    self.state.effect = nil
end]],
    [[
function @it.report(self, event)
    local reports = self.state.reports or {}
    if #reports >= @n then
        table.remove(reports, 1)
    end
    table.insert(reports, { by = event.avatar, why = event.args, at = world.now() })
    self.state.reports = reports
end]],
    [[
function @it.distance(self, event)
    local here, there = self.state.at, world.read(event.avatar).state.position
    local away = vector.magnitude(here - vector.create(there[1], there[2], there[3]))
    return if away < @n then "by the @thing" else string.format("%.1f paces", away)
end]],
    [[
function @it.rate(self, event)
    local ratings = world.store("ratings")
    ratings:set(event.avatar, math.clamp(math.floor(event.args), 1, 5))
    return { raters = ratings:count(), badge = ratings:count() > @n0 and "@thing" or nil }
end]],
    [[
function @it.repaint(self, event)
    local red, green, blue = event.args.red, event.args.green, event.args.blue
    if red + green + blue < @n then
        return "too dark for a @noun"
    end
    self.state.tint = bit32.bor(bit32.lshift(red, 16), bit32.lshift(green, 8), blue)
    return "painted"
end]],
    [[
function @it.help()
    return {
        "Bring a @thing to the @thing before dusk.",
        "No one has seen the @thing for @n days.",
        "A @thing is worth @n0 coins, and a @thing rather more.",
    }
end]],
    [[
function @it.link(self, event)
    self.state.linked = event.args
    world.send(event.args, "linked", { label = self.state.label, channel = @n })
end]],
    [[
local HOURS = { opens = @n % 12, closes = 12 + @n % 12 }

function @it.is_open()
    local hour = world.now() // 3600000 % 24
    return hour >= HOURS.opens and hour < HOURS.closes
end]],
    [[
function @it.ranking(self, event)
    local entries = table.clone(event.args)
    table.sort(entries, function(one, other)
        return one.score > other.score
    end)
    return { best = entries[1], prize = "@thing", purse = @n0 }
end]],
    [[
function @it.claim(self, event)
    local claims = world.store("claims")
    if world.now() - (claims:get(event.avatar) or 0) < @n * 60000 then
        return "Come back for another @noun later."
    end
    claims:set(event.avatar, world.now())
    world.emit("claimed", "@thing", { to = event.avatar })
    return "Yours!"
end]],
}

local WORTH_NAMES = { "worth", "reward_for", "points", "payout", "score_of", "bonus_at", "value", "rating" }
local SAY_NAMES = { "say", "caption", "greeting", "flavour", "line_for", "describe", "remark", "motto" }

local authors = {}

function authors.worth(seed: number, level: number): number
    return seeded.of(seed, 1, WORTHS).value(seed, level)
end

function authors.say(seed: number, level: number): string
    return seeded.of(seed, 2, SAYS).value(seed, level)
end

-- In `handlers`, `@it` is the script's table, and any other `@name` is one of `constants` or is as in the extras.
function authors.write(seed: number, handlers: string, constants: { [string]: any }): string
    local question = 100
    local names: { [string]: string } = {
        it = seeded.adjective(seed, 3) .. "_" .. seeded.noun(seed, 3),
        worth = seeded.of(seed, 4, WORTH_NAMES),
        say = seeded.of(seed, 5, SAY_NAMES),
    }
    local function fresh(name: string): any
        question += 20
        if name == "rows" then
            return listed(3 + pick(seed, question, 7), "\n", function(at)
                return `    \{ name = "{thing(seed, question + at)}", cost = {pick(seed, question + at, 500)} },`
            end)
        end
        local words: { [string]: any } = { thing = thing, noun = seeded.noun }
        return if name == "n" then 9 + pick(seed, question, 90) else words[name](seed, question)
    end
    local function filled(template: string): string
        return (template:gsub("@(%a+)", function(name: string): string
            return tostring(names[name] or constants[name] or fresh(name))
        end))
    end

    local opening = `-- The {thing(seed, 3)}, edition {seed}.\nlocal @it = \{}`
    local ways = { opening, seeded.of(seed, 1, WORTHS).source(seed), seeded.of(seed, 2, SAYS).source(seed), handlers }
    local source, ending = filled(table.concat(ways, "\n\n")), filled("\n\nreturn @it\n")
    local wanted = LEAST_BYTES + pick(seed, 6, MOST_BYTES - LEAST_BYTES - 200)
    local unused = table.move(EXTRAS, 1, #EXTRAS, 1, {})
    while #source < wanted and #unused > 0 do
        local extra = filled(table.remove(unused, pick(seed, 60 + #unused, #unused)) :: string)
        if #source + 2 + #extra + #ending <= MOST_BYTES then
            source ..= "\n\n" .. extra
        end
    end
    return source .. ending
end

return authors
