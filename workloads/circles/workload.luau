--!strict
-- Objects that call each other while each holds itself: two purses that pay each other, and three members who credit
-- their hall while it calls the roll. Each request picks one of these groups, so a small world has many circles, and
-- every `conflict` is a wrong answer.

local common = require("../common")

local MEMBERS = 3
-- Two purses, a hall and its members.
local GROUP = 3 + MEMBERS
local GOLD = 1_000_000

-- Each object has a region of its own.
local function id_of(group: number, role: string, number: number): string
    return `circle{group}-{role}{number}:{role}`
end

local function some_group(ctx: common.Context): number
    return ctx.random(ctx.n // GROUP)
end

local function payments(event: string, counted_in: string?)
    return {
        name = event,
        share = 0.25,
        counted_in = counted_in,
        request = function(ctx: common.Context): common.Request
            local group, payer = some_group(ctx), ctx.random(2)
            return { to = id_of(group, "purse", payer), event = event, args = id_of(group, "purse", 3 - payer) }
        end,
        check = common.checking(function(_: common.Request, reply: common.Reply): boolean
            return reply.result == GOLD
        end),
    }
end

return {
    objects = 600,
    object = function(i: number): common.Object
        local group, place = (i - 1) // GROUP + 1, (i - 1) % GROUP + 1
        if place <= 2 then
            local state = { gold = GOLD, paid = 0, received = 0, thanks = 0 }
            return { id = id_of(group, "purse", place), script = "purse", state = state }
        end
        local hall = id_of(group, "hall", 1)
        if place > 3 then
            return { id = id_of(group, "member", place - 3), script = "member", state = { hall = hall, quests = 0 } }
        end
        local members = {}
        for number = 1, MEMBERS do
            members[number] = id_of(group, "member", number)
        end
        return { id = hall, script = "hall", state = { members = members, rolls = 0, credits = 0 } }
    end,
    audit = function(object: { [string]: any }): boolean
        local state = object.state
        return state.gold == nil or state.gold + state.paid - state.received == GOLD
    end,
    streams = {
        payments("give"),
        payments("give_for_thanks", "thanks"),
        {
            name = "quest",
            share = 0.4,
            counted_in = "credits",
            request = function(ctx: common.Context): common.Request
                return { to = id_of(some_group(ctx), "member", ctx.random(MEMBERS)), event = "finish_quest" }
            end,
            check = common.checking(function(_: common.Request, reply: common.Reply): boolean
                return reply.result >= 1
            end),
        },
        {
            name = "roll",
            share = 0.1,
            counted_in = "rolls",
            request = function(ctx: common.Context): common.Request
                return { to = id_of(some_group(ctx), "hall", 1), event = "call_roll" }
            end,
            check = common.checking(function(_: common.Request, reply: common.Reply): boolean
                return reply.result == MEMBERS
            end),
        },
    },
}
