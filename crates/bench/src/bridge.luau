--!strict
-- The driver's side of a workload. Tables are built and taken apart here, where that is several times cheaper than
-- through the host's API, and requests wait here for their replies.

local workload: any, ctx: any = ...
local streams = workload.streams
local waiting: { any } = {}

ctx.random = math.random

local bridge = {}

function bridge.object(i: number): ...any
    local object = workload.object(i, ctx.n)
    if type(object) ~= "table" or type(object.id) ~= "string" then
        error("object(i, n) must return a table with an id", 0)
    end
    return object.id, object.script, object.creator, object.state, object.items
end

function bridge.request(stream: number, slot: number, t_ms: number): ...any
    ctx.t_ms = t_ms
    local request = streams[stream].request(ctx)
    if type(request) ~= "table" or not request.to or (request.event == nil) == (request.write == nil) then
        error("request(ctx) must return { to, event, ... } or { to, write }", 0)
    end
    waiting[slot] = request
    local write, offer = request.write, request.offer
    if write then
        return request.to, nil, nil, write.if_version, write.set, write.add
    elseif offer then
        return request.to, request.event, request.avatar, request.args, offer.give or {}, offer.want
    end
    return request.to, request.event, request.avatar, request.args
end

local function describe(value: any): string
    if type(value) ~= "table" then
        return if type(value) == "string" then string.format("%q", value) else tostring(value)
    end
    local parts = {}
    for key, element in value :: { [any]: any } do
        table.insert(parts, if #value > 0 then describe(element) else `{key} = {describe(element)}`)
    end
    return "{ " .. table.concat(parts, ", ") .. " }"
end

-- Returns nothing if the check passes, and otherwise says what failed.
local function judge(check: any, subject: any, reply: any): string?
    if not check then
        return nil
    end
    local ran, verdict = pcall(check, subject, reply)
    if ran and verdict then
        return nil
    end
    local failed = describe(subject) .. (if reply then " got " .. describe(reply) else "")
    return if ran then failed else `{failed}, and the check raised: {verdict}`
end

local function take(slot: number): any
    local request = waiting[slot]
    waiting[slot] = false
    return request
end

function bridge.answered(stream: number, slot: number, result: any, version: number): string?
    return judge(streams[stream].check, take(slot), { result = result, version = version })
end

function bridge.failed(stream: number, slot: number, code: string, message: string): string?
    return judge(streams[stream].check, take(slot), { error = { code = code, message = message } })
end

function bridge.emitted(stream: number, id: string, name: string, data: any): (string?, number)
    local emit = { name = name, data = data }
    return judge(streams[stream].check, id, emit), streams[stream].due_ms(emit)
end

function bridge.audit(id: string, state: any, items: any): string?
    return judge(workload.audit, { id = id, state = state or {}, items = items or {} })
end

function bridge.setup()
    if workload.setup then
        workload.setup(ctx)
    end
end

function bridge.follow(stream: number): { string }
    return streams[stream].follow(ctx)
end

return bridge
