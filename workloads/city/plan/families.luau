--!strict
-- The kinds of object in a district, each with the handlers that the load reaches. `authors` makes scripts of them.

local residents = require("./residents")
local seeded = require("./seeded")

export type Family = {
    name: string,
    -- How many objects a district has.
    count: number,
    -- Nil if the script is the operator's file of this name.
    handlers: string?,
    -- An object's fields, beside those that all have.
    state: { [string]: any }?,
    -- Whether its objects watch or listen, and so are made after all others.
    follows: boolean?,
}

local families = { OPENING_STOCK = 1_000_000, SPOTLIGHTS_EACH = 5 }

function families.period_ms(seed: number): number
    return 1_750 + 250 * seeded.pick(seed, 7, 13)
end

function families.skill(seed: number): number
    return seeded.pick(seed, 7, #residents.SKILLS)
end

function families.key(seed: number): number
    return seeded.pick(seed, 7, #residents.KEYS)
end

function families.ware(seed: number): number
    return seeded.pick(seed, 7, #residents.WARES)
end

function families.constants(seed: number): { [string]: any }
    return {
        period = families.period_ms(seed),
        skill = residents.SKILLS[families.skill(seed)],
        key = residents.KEYS[families.key(seed)],
        ware = residents.WARES[families.ware(seed)],
        price = residents.price(families.ware(seed)),
    }
end

local function reader(event: string, options: string, body: string, detail: string): string
    return `function @it.{event}(self, event)\n    local view = world.read(event.avatar{options})\n`
        .. `    local player = view.state\n{body}    return \{\n        detail = {detail},\n`
        .. "        worth = @worth(player.level),\n        text = @say(player.level),\n"
        .. "        seen = { player.badge, player.step, view.age_ms },\n    }\nend"
end

local function ticking(effect: string): string
    return [[
function @it._init(self)
    self.state.began_ms = world.now()
    self.state.ticked_ms = world.now()
    world.every(@period, "_tick")
end

function @it._tick(self)
    self.state.ticks += 1
    self.state.ticked_ms = world.now()
]] .. effect .. "\nend"
end

local function resetting(effect: string): string
    return [[
function @it._init(self)
    world.every(@period, "_check")
end

function @it._check(self)
    if self.state.tripped_ms then
        self.state.tripped_ms = nil
]] .. effect .. [[

    end
end

function @it.trip(self, event)
    self.state.tripped_ms = self.state.tripped_ms or world.now()
    self.state.trips += 1
    return { count = self.state.trips, worth = @worth(event.args.choice), text = @say(event.args.choice) }
end]]
end

local ALL: { Family } = {
    -- These read the avatar.
    { name = "greeter", count = 12, handlers = reader("greet", "", "", '"Hello, " .. player.name') },
    {
        name = "mirror",
        count = 8,
        handlers = reader(
            "reflect",
            "",
            "    local glow = 0\n    for _, piece in player.outfit do\n        glow += piece.tint % 256\n    end\n",
            "glow"
        ),
    },
    {
        name = "noticeboard",
        count = 8,
        handlers = reader(
            "consult",
            "",
            "    local quest = player.quests[event.args.quest]\n",
            "if quest then quest.stage else 0"
        ),
    },
    { name = "trainer", count = 8, handlers = reader("assess", "", "", "player.skills.@skill") },
    { name = "checkpoint", count = 3, handlers = reader("pass", ", { fresh = true }", "", "player.name") },
    {
        name = "roster",
        count = 4,
        handlers = [[
function @it.muster(self, event)
    local strength, badges, oldest_ms = 0, {}, 0
    for place, view in world.read_all(event.args.party) do
        strength += @worth(view.state.level)
        badges[place] = view.state.badge
        oldest_ms = math.max(oldest_ms, view.age_ms)
    end
    return { strength = strength, badges = badges, oldest_ms = oldest_ms, text = @say(#badges) }
end]],
    },

    -- These count its items.
    {
        name = "door",
        count = 16,
        state = { open = false, visits = 0 },
        handlers = [[
function @it.touch(self, event)
    local keys = world.count(event.avatar, "@key")
    if keys == 0 then
        return { text = "You need a @key." }
    end
    self.state.open = true
    self.state.visits += 1
    world.after(@period, "_close")
    return { count = self.state.visits, detail = keys, worth = @worth(keys), text = @say(keys) }
end

function @it._close(self)
    self.state.open = false
end]],
    },
    {
        name = "collector",
        count = 8,
        handlers = [[
function @it.value(self, event)
    local held = world.count(event.avatar, event.args.kind)
    return { detail = held, worth = @worth(held), text = @say(held) }
end]],
    },

    -- These change only themselves.
    {
        name = "lamp",
        count = 20,
        state = { lit = false, uses = 0 },
        handlers = [[
function @it.switch(self, event)
    self.state.lit = not self.state.lit
    self.state.uses += 1
    return { count = self.state.uses, worth = @worth(event.args.choice), text = @say(event.args.choice) }
end]],
    },
    {
        name = "jukebox",
        count = 5,
        state = { queue = {}, uses = 0 },
        handlers = [[
function @it.request(self, event)
    local queue, track = self.state.queue, event.args.choice
    table.insert(queue, { track = track, by = event.avatar })
    if #queue > 8 then
        table.remove(queue, 1)
    end
    self.state.uses += 1
    world.emit("queued", track)
    return { count = self.state.uses, worth = @worth(track), text = @say(track) }
end]],
    },
    {
        name = "ballot",
        count = 4,
        state = { votes = {}, uses = 0 },
        handlers = [[
function @it.vote(self, event)
    local votes, option = self.state.votes, "option-" .. event.args.choice % 6
    votes[option] = (votes[option] or 0) + 1
    self.state.uses += 1
    return { count = self.state.uses, worth = @worth(event.args.choice), text = @say(event.args.choice) }
end]],
    },
    {
        name = "guestbook",
        count = 3,
        state = { entries = 0 },
        handlers = [[
local guests = world.store("guests")

function @it.sign(self, event)
    local visits = (guests:get(event.avatar) or { visits = 0 }).visits + 1
    local text = @say(event.args.choice)
    guests:set(event.avatar, { visits = visits, note = text })
    self.state.entries += 1
    return { count = self.state.entries, detail = visits, worth = @worth(event.args.choice), text = text }
end]],
    },
    {
        name = "scoreboard",
        count = 3,
        state = { entries = 0 },
        handlers = [[
local scores = world.store("scores")

function @it.submit(self, event)
    local score = @worth(event.args.choice)
    scores:set(event.avatar, math.max(score, scores:get(event.avatar) or 0))
    self.state.entries += 1
    local best = scores:top(3)[1].value
    return { count = self.state.entries, detail = best, worth = score, text = @say(event.args.choice) }
end]],
    },

    -- These wait once.
    {
        name = "shrine",
        count = 3,
        handlers = [[
function @it.pray(self, event)
    local badge = world.call(event.avatar, "bless")
    return { detail = badge, worth = @worth(event.args.choice), text = @say(event.args.choice) }
end]],
    },
    { name = "waystone", count = 2 },
    {
        name = "stall",
        count = 8,
        state = { sold = 0 },
        handlers = [[
function @it.buy(self, event)
    world.trade({ with = event.avatar, take = { coins = @price }, give = { @ware = 1 } })
    self.state.sold += 1
    return { count = self.state.sold, worth = @worth(event.args.choice), text = @say(event.args.choice) }
end]],
    },
    {
        name = "guide",
        count = 4,
        handlers = [[
function @it.directions(self, event)
    local serials, oldest_ms = {}, 0
    for place, view in world.read_all(event.args.sights) do
        serials[place] = view.state.serial
        oldest_ms = math.max(oldest_ms, view.age_ms)
    end
    return { serials = serials, oldest_ms = oldest_ms, worth = @worth(#serials), text = @say(#serials) }
end]],
    },

    -- These wait twice, or call two deep.
    {
        name = "patron",
        count = 1,
        state = { quests = 0 },
        handlers = [[
function @it.turn_in(self, event)
    local player = world.call(event.avatar, "award", { xp = @n })
    local bank = world.call(self.state.bank, "credit", { amount = @worth(player.level) })
    self.state.quests += 1
    local level = player.level
    return { count = self.state.quests, detail = { player.badge, bank }, worth = @worth(level), text = @say(level) }
end]],
    },
    {
        name = "examiner",
        count = 1,
        handlers = [[
local passed = world.store("passed")

function @it.examine(self, event)
    local awarded = world.call(event.avatar, "award", { xp = @n })
    local player = world.read(event.avatar, { fresh = true }).state
    passed:set(event.avatar, player.xp)
    local detail = { player.badge, player.awards - awarded.awards }
    return { detail = detail, worth = @worth(player.level), text = @say(player.level) }
end]],
    },
    {
        name = "guild",
        count = 1,
        handlers = [[
function @it.renew(self, event)
    local member = world.call(event.avatar, "pay_dues", { amount = @n })
    return { detail = { member.badge, member.bank }, worth = @worth(member.level), text = @say(member.level) }
end]],
    },
    {
        name = "bank",
        count = 1,
        state = { credits = 0, balance = 0 },
        handlers = [[
function @it.credit(self, event)
    self.state.credits += 1
    self.state.balance += event.args.amount
    return self.state.serial
end

function @it.statement(self)
    return { worth = @worth(self.state.credits % 60), text = @say(self.state.credits % 60) }
end]],
    },

    -- These have a timer that changes them.
    {
        name = "planter",
        count = 3,
        state = { ticks = 0 },
        handlers = ticking("    self.state.height = @worth(self.state.ticks % 60)"),
    },
    {
        name = "weathervane",
        count = 2,
        state = { ticks = 0 },
        handlers = ticking("    self.state.forecast = @say(math.random(60))"),
    },

    -- These have a timer that nearly always finds nothing to do.
    { name = "trap", count = 3, state = { trips = 0 }, handlers = resetting('        world.emit("rearmed")') },
    {
        name = "oven",
        count = 2,
        state = { trips = 0 },
        handlers = resetting("        self.state.tray = @say(self.state.trips % 60)"),
    },

    -- These are watched and listened to, by the last three.
    {
        name = "lever",
        count = 5,
        state = { pulls = 0, notch = 0 },
        handlers = [[
function @it.pull(self, event)
    self.state.notch = event.args.choice
    self.state.pulls += 1
    return { count = self.state.pulls, worth = @worth(event.args.choice), text = @say(event.args.choice) }
end]],
    },
    {
        name = "crier",
        count = 4,
        state = { issues = 0 },
        handlers = [[
function @it.announce(self, event)
    local text = @say(event.args.choice)
    self.state.issues += 1
    world.emit("news", { issue = self.state.issues, text = text })
    return { count = self.state.issues, worth = @worth(event.args.choice), text = text }
end]],
    },
    {
        name = "plaque",
        count = 48,
        handlers = [[
function @it.inspect(self, event)
    return { detail = self.state.serial, worth = @worth(event.args.choice), text = @say(event.args.choice) }
end]],
    },
    {
        name = "gauge",
        count = 5,
        follows = true,
        state = { pulls_seen = 0 },
        handlers = [[
function @it._init(self)
    world.watch(self.state.source, "_follow")
end

function @it._follow(self, event)
    local lever = event.view.state
    if lever.pulls < self.state.pulls_seen then
        self.state.fault = "the lever went back"
    end
    self.state.pulls_seen = lever.pulls
    self.state.notch = lever.notch
    self.state.reading = @worth(lever.notch)
end]],
    },
    {
        name = "signboard",
        count = 4,
        follows = true,
        state = { issues_seen = 0, heard = 0, gaps = 0 },
        handlers = [[
function @it._init(self)
    world.listen(self.state.source, "news", "_hear")
end

function @it._hear(self, event)
    local news = event.args.data
    if news.issue <= (self.state.last_heard or 0) then
        self.state.fault = "news came twice, or out of order"
    end
    self.state.heard += 1
    self.state.last_heard = news.issue
    self.state.issues_seen = math.max(self.state.issues_seen, news.issue)
    self.state.headline = news.text
end

function @it._missed(self)
    local crier = world.read(self.state.source, { fresh = true }).state
    self.state.gaps += 1
    self.state.issues_seen = math.max(self.state.issues_seen, crier.issues)
end]],
    },
    {
        name = "spotlight",
        count = 1,
        follows = true,
        state = { moves_seen = 0 },
        handlers = [[
function @it._init(self)
    if self.state.source then
        world.watch(self.state.source, "_aim")
    end
end

function @it._aim(self, event)
    local performer = event.view.state
    if performer.moves < self.state.moves_seen then
        self.state.fault = "the performer went back"
    end
    self.state.moves_seen = performer.moves
    self.state.aim = performer.position
end]],
    },
}

families.ALL = ALL

return families
