--!strict
-- A second mix, in the style of real creators: text, nested tables, stores, modules, emits and timers that fire.

local common = require("../common")
local crowd = require("../crowd")
local town = require("../townscape")

crowd.style = { region = "town", avatar = "citizen-", stay_ms = 10_000, drift_per_s = 0.001 }

local TITLES = { "Stranger", "Lodger", "Lodger", "Burgher", "Burgher", "Alderman", "Alderman" }
local SAYINGS = {
    { "hello", "hello" },
    { "anyone for the mill run tonight?", "anyone for the mill run tonight?" },
    { "Drat that knave took my pie", "**** that ***** took my pie" },
    { "selling leeks, fresh this morning, ask at the north gate", "selling leeks, fresh this morning, ask at the north gate" },
    { "blast it, très cher ici", "***** it, très cher ici" },
}
local TOPICS, BEDS, WARES = { "rooms", "rumours", "weather" }, { "north", "south", "east" }, { "bun", "loaf", "pie" }
local QUESTS, SKILLS = { "rats-in-the-cellar", "lost-sheep", "ten-herrings" }, { "archery", "fencing" }
local GAITS = { "walk", "walk", "run", "idle" }

local function one_of<T>(choices: { T }): T
    return choices[math.random(#choices)]
end

local citizens: common.Avatars
local versions: { number } = {}

type Judge = (request: common.Request, result: any) -> boolean
type Visit = { event: string, share: number, at: crowd.Kind, args: () -> any, is_right: Judge, counted_in: string? }

-- A stream of events from visitors. A count that the answer reports must be above all that were acknowledged before.
local function visits(visit: Visit): { [string]: any }
    local seen: { [number]: number } = {}
    return {
        name = visit.event,
        share = visit.share,
        counted_in = visit.counted_in,
        request = function(ctx: common.Context): common.Request
            local who, to, region = crowd.meeting(ctx.t_ms, visit.at)
            local args = visit.args()
            local ware: string? = args and args.ware
            return {
                to = to,
                event = visit.event,
                avatar = citizens.id(who),
                args = args,
                offer = ware and { give = { coins = town.PRICES[ware] }, want = { [ware] = 1 } },
                badge = citizens.badge(who),
                region = region,
                seen = region and seen[region] or 0,
            }
        end,
        check = common.checking(function(request: common.Request, reply: common.Reply): boolean
            local count = type(reply.result) == "table" and visit.counted_in and reply.result[visit.counted_in]
            if count and request.region then
                seen[request.region] = math.max(seen[request.region] or 0, count)
            end
            return (not count or count > request.seen) and visit.is_right(request, reply.result)
        end),
    }
end

local streams = {
    visits({
        event = "talk",
        share = 0.27,
        at = town.INN,
        args = function(): any
            return { topic = one_of(TOPICS) }
        end,
        is_right = function(request: common.Request, result: any): boolean
            local topic, title = town.TOPICS[request.args.topic], TITLES[town.level(request.badge)] or "Mayor"
            return result.text == string.gsub(topic.line, "%%s", `{title} {town.name(request.badge)}`)
                and table.concat(result.choices, "|") == table.concat(topic.choices, "|")
        end,
    }),
    visits({
        event = "say",
        share = 0.14,
        at = town.FIRE,
        counted_in = "said",
        args = function(): any
            local saying = math.random(#SAYINGS)
            return { text = SAYINGS[saying][1], saying = saying }
        end,
        is_right = function(request: common.Request, line: any): boolean
            local badge: number = request.badge
            return line == `[{town.guild(badge)}] {town.name(badge)}: {SAYINGS[request.args.saying][2]}`
        end,
    }),
    visits({
        event = "knock",
        share = 0.12,
        at = town.CLUB,
        args = function(): any
            return nil
        end,
        is_right = function(request: common.Request, word: any): boolean
            return word == (if town.is_member(request.badge) then "welcome" else "members only")
        end,
    }),
    visits({
        event = "water",
        share = 0.10,
        at = town.PLOT,
        counted_in = "waterings",
        args = function(): any
            return { bed = one_of(BEDS) }
        end,
        is_right = function(request: common.Request, result: any): boolean
            return result.crop == town.CROPS[request.args.bed] and result.waterings ~= nil
        end,
    }),
    visits({
        event = "report",
        share = 0.08,
        at = town.POST,
        counted_in = "reports",
        args = function(): any
            return { quest = one_of(QUESTS), done = math.random(3) }
        end,
        is_right = function(request: common.Request, result: any): boolean
            return result.quest == request.args.quest and result.done >= request.args.done and result.reports ~= nil
        end,
    }),
    visits({
        event = "throw",
        share = 0.05,
        at = town.DARTS,
        args = function(): any
            local darts: { any } = { { points = math.random(20) }, { points = math.random(20) } }
            darts[3] = { points = math.random(20), times = math.random(3) }
            return { darts = darts }
        end,
        is_right = function(request: common.Request, result: any): boolean
            local darts: { { points: number, times: number } }, leaders = request.args.darts, result.leaders
            local score = darts[1].points + darts[2].points + darts[3].points * darts[3].times
            return result.score == score and leaders[1].value >= math.max(score, leaders[#leaders].value)
        end,
    }),
    visits({
        event = "drill",
        share = 0.02,
        at = town.YARD,
        counted_in = "lessons",
        args = function(): any
            return { skill = one_of(SKILLS) }
        end,
        is_right = function(request: common.Request, said: any): boolean
            return said == `{town.name(request.badge)} has practised {request.args.skill}`
        end,
    }),
    visits({
        event = "buy",
        share = 0.02,
        at = town.BAKERY,
        counted_in = "sales",
        args = function(): any
            return { ware = one_of(WARES) }
        end,
        is_right = function(request: common.Request, result: any): boolean
            local ware: string = request.args.ware
            return result.receipt == `1 {ware}, {town.PRICES[ware]} coins` and result.sales ~= nil
        end,
    }),
    {
        name = "move",
        share = 0.20,
        request = function(ctx: common.Context): common.Request
            local who = ctx.random(citizens.count)
            local at = vector.create(math.random() * 256, math.random() * 256, 0)
            local pose = { at = at, facing = math.random(360), gait = one_of(GAITS) }
            return { to = citizens.id(who), write = { set = { pose = pose } }, who = who, seen = versions[who] }
        end,
        check = common.checking(function(request: common.Request, reply: common.Reply): boolean
            versions[request.who] = math.max(versions[request.who], reply.version)
            return reply.version > request.seen
        end),
    },
}

return {
    objects = 500_000,
    warm_up_s = 5,
    object = crowd.objects(town.citizen),
    setup = function(ctx: common.Context)
        citizens = crowd.setup(ctx)
        versions = table.create(citizens.count, 0)
    end,
    streams = streams,
    audit = town.audit,
}
