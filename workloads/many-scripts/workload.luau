--!strict
-- One node owns 100,000 kilns, which run 20,000 different scripts for as many creators. Each kiln always has a
-- handler asleep, while avatars from the other nodes look in.

local common = require("../common")

-- A script, five kilns and an avatar make a workshop.
local KILNS_EACH = 5
local WORKSHOPS_IN_REGION = 20
local GLAZES = 12

local SOURCE = [[
local kiln = {}
local GLAZES = { @glazes }

function kiln._init(self)
    world.after(0, "_fire")
end

function kiln._fire(self)
    local batch = {}
    for pot = 1, 4 do
        batch[pot] = GLAZES[math.random(#GLAZES)]
    end
    self.state.lit += 1
    world.sleep(math.random(1000, self.state.longest_ms))
    for _, glaze in batch do
        self.state.worth += glaze.price
    end
    self.state.done += 1
    world.after(0, "_fire")
end

function kiln.look(self, event)
    local glaze = GLAZES[world.read(event.avatar).state.badge % #GLAZES + 1]
    self.state.looks += 1
    return { glaze = glaze.name, firing = self.state.lit - self.state.done }
end

return kiln
]]

local regions: { string } = {}
local node: number
local longest_ms: number
local creators: number
local avatars: common.Avatars

local function workshops_of(n: number): number
    return math.ceil(n / (KILNS_EACH + 1))
end

local function glaze_name(workshop: number, glaze: number): string
    return "glaze-" .. workshop .. "-" .. glaze
end

local function kiln_id(workshop: number, kiln: number): string
    return regions[(workshop - 1) // WORKSHOPS_IN_REGION + 1] .. ":kiln-" .. workshop .. "-" .. kiln
end

return {
    objects = 120_000,
    warm_up_s = 5,
    variants = { "slow" },
    scripts = function(n: number): { [string]: string }
        local sources = {}
        for workshop = 1, workshops_of(n) do
            local glazes = {}
            for glaze = 1, GLAZES do
                glazes[glaze] = string.format("{ name = %q, price = %d }", glaze_name(workshop, glaze), glaze)
            end
            sources["kiln-" .. workshop] = SOURCE:gsub("@glazes", table.concat(glazes, ", "))
        end
        return sources
    end,
    setup = function(ctx: common.Context)
        node = ctx.home("yard0")
        longest_ms = if ctx.variant == "slow" then 399_000 else 39_000
        creators = ctx.creators or workshops_of(ctx.n)
        local number = 0
        while #regions * WORKSHOPS_IN_REGION < workshops_of(ctx.n) do
            number += 1
            if ctx.home("yard" .. number) == node then
                table.insert(regions, "yard" .. number)
            end
        end
        avatars = common.avatars(ctx, "potter-", workshops_of(ctx.n))
    end,
    object = function(i: number, _: number): common.Object
        local workshop, kiln = (i - 1) // (KILNS_EACH + 1) + 1, (i - 1) % (KILNS_EACH + 1)
        if kiln == 0 then
            return { id = "potter-" .. workshop, state = { badge = workshop }, items = { coins = 100 } }
        end
        local state = { lit = 0, done = 0, worth = 0, looks = 0, longest_ms = longest_ms }
        local creator = "maker-" .. (workshop - 1) % creators + 1
        return { id = kiln_id(workshop, kiln), script = "kiln-" .. workshop, creator = creator, state = state }
    end,
    audit = function(object: any): boolean
        local state = object.state
        return state.badge ~= nil or state.lit > 0 and (state.lit == state.done or state.lit == state.done + 1)
    end,
    streams = {
        {
            name = "look",
            share = 1,
            counted_in = "looks",
            request = function(ctx: common.Context): common.Request
                local workshop = ctx.random(ctx.n // (KILNS_EACH + 1))
                local avatar = common.away_from(node, avatars.homes)
                local glaze = glaze_name(workshop, avatars.badge(avatar) % GLAZES + 1)
                local to = kiln_id(workshop, ctx.random(KILNS_EACH))
                return { to = to, event = "look", avatar = avatars.id(avatar), glaze = glaze }
            end,
            check = common.checking(function(request: common.Request, reply: common.Reply): boolean
                return reply.result.glaze == request.glaze and (reply.result.firing == 0 or reply.result.firing == 1)
            end),
        },
    },
}
