--!strict
-- What the workloads share: the driver's types, and ways to pick avatars and judge errors.
--
-- Workloads spell an id out each time they need it. A table of ids is no faster, since it misses the cache, and
-- every collection has to walk it.

export type Context = {
    n: number,
    rate: number,
    variant: string?,
    creators: number?,
    t_ms: number,
    lane: number,
    lanes: number,
    random: (k: number) -> number,
    zipf: (k: number, s: number) -> number,
    home: (id: string) -> number,
}
export type Object = {
    id: string,
    script: string?,
    creator: string?,
    state: { [string]: any }?,
    items: { [string]: number }?,
}
export type Request = { [string]: any }
export type Reply = { result: any, version: number, error: { code: string, message: string }? }
export type Avatars = { count: number, badge: (at: number) -> number, id: (at: number) -> string, homes: { number } }
export type Check = (request: Request, reply: Reply) -> boolean

local common = {}

common.MAX_AGE_MS = 250

function common.is_passing(code: string): boolean
    return code == "timeout" or code == "overloaded" or code == "refused" or code == "stale" or code == "partial"
end

-- A fault or overload may cost an error, which the driver counts. Any other error is a wrong answer too.
function common.checking(check: Check): Check
    return function(request: Request, reply: Reply): boolean
        local failure = reply.error
        if failure then
            return common.is_passing(failure.code)
        end
        return check(request, reply)
    end
end

function common.scripted(script: string, state: { [string]: any }?): (id: string) -> Object
    return function(id: string): Object
        return { id = id, script = script, state = state }
    end
end

-- The nodes that the ids from 1 to `count` belong to.
function common.homes(ctx: Context, count: number, id_of: (at: number) -> string): { number }
    local homes = table.create(count, 0)
    for at = 1, count do
        homes[at] = ctx.home(id_of(at))
    end
    return homes
end

-- Of the avatars `prefix .. badge`, with badges from 1 to `count`, the ones that this lane alone uses. It therefore
-- knows every request sent for them.
function common.avatars(ctx: Context, prefix: string, count: number): Avatars
    local first, step = (ctx.lane - 1) % count + 1, ctx.lanes
    local share = (count - first) // step + 1
    local function badge(at: number): number
        return first + (at - 1) * step
    end
    local function id(at: number): string
        return prefix .. badge(at)
    end
    return { count = share, badge = badge, id = id, homes = common.homes(ctx, share, id) }
end

-- A random index of `homes` whose node is not `home`. Only a world of a few objects can lack one.
function common.away_from(home: number, homes: { number }): number
    for _ = 1, 100 do
        local at = math.random(#homes)
        if homes[at] ~= home then
            return at
        end
    end
    error("every object drawn is on one node: use more --objects")
end

return common
