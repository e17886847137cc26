-- Reads and writes objects of other servers, and reports each view that it got. Its events change nothing of its own,
-- so the runtime cannot lean on this object's log to keep versions rising.
local observer = {}

local function options(args: any): ReadOptions
    return { max_age_ms = args.bound, fresh = args.bound == nil or nil, timeout_ms = args.timeout_ms }
end

local function sighting(view: View, bound: number?): any
    return { id = view.id, version = view.version, age_ms = view.age_ms, value = view.state.value, bound = bound }
end

local function look(args: any): any
    if args.how == "count" then
        local apples, version, age_ms = world.count(args.peer, "apple", options(args))
        return { { id = args.peer, version = version, age_ms = age_ms, apples = apples, bound = args.bound } }
    elseif args.how == "items" then
        local items, version, age_ms = world.items(args.peer, options(args))
        return { { id = args.peer, version = version, age_ms = age_ms, apples = items.apple or 0, bound = args.bound } }
    elseif args.how == "read_all" then
        local views = world.read_all({ args.peer, args.other }, options(args))
        return { sighting(views[1], args.bound), sighting(views[2], args.bound) }
    end
    return { sighting(world.read(args.peer, options(args)), args.bound) }
end

local function then_look(report: any, args: any): any
    local ok, saw = pcall(look, args)
    if ok then
        report.saw = saw
    else
        report.look_failed = saw.code
    end
    return report
end

function observer.look(_self: Self, event: Event): any
    return then_look({}, event.args)
end

function observer.write(_self: Self, event: Event): any
    local args = event.args
    local ok, wrote: any = pcall(world.write, args.peer, { set = { value = args.token } })
    return if ok then then_look({ wrote = wrote }, args) else { failed = wrote.code }
end

function observer.call(_self: Self, event: Event): any
    local args = event.args
    local ok, was = pcall(world.call, args.peer, "swap", { token = args.token })
    return if ok then then_look({ was = was }, args) else { failed = was.code }
end

-- A door: a bounded read of a visitor, then a saved write.
function observer.admit(self: Self, event: Event)
    world.read(event.args.peer, options(event.args))
    self.state.value = event.args.token
end

return observer
