--!strict
-- What the workloads share: the driver's types, and ways to pick avatars and judge errors.

export type Context = {
    n: number,
    rate: number,
    variant: string?,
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
export type Check = (request: Request, reply: Reply) -> boolean

local common = {}

common.MAX_AGE_MS = 250

function common.is_passing(code: string): boolean
    return code == "timeout" or code == "overloaded" or code == "refused" or code == "stale"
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

-- The numbers from 1 to `count` that this lane alone uses, so that it knows every request sent for them.
function common.lane_share(ctx: Context, count: number): { number }
    local numbers = {}
    for number = (ctx.lane - 1) % count + 1, count, ctx.lanes do
        table.insert(numbers, number)
    end
    return numbers
end

-- The ids `prefix .. number .. suffix` for these numbers, and the nodes that they belong to.
function common.place(ctx: Context, prefix: string, numbers: { number }, suffix: string?): ({ string }, { number })
    local ids, homes = {}, {}
    for at, number in numbers do
        ids[at] = prefix .. number .. (suffix or "")
        homes[at] = ctx.home(ids[at])
    end
    return ids, homes
end

function common.up_to(count: number): { number }
    local numbers = table.create(count, 0)
    for number = 1, count do
        numbers[number] = number
    end
    return numbers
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
