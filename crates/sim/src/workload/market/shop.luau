--!strict
--!nolint FunctionUnused
--# selene: allow(unused_variable)
-- What the generated handlers share. They follow it, and then the script returns `shop`.

type Run = { visit: any, seen: { number }, has_changed: boolean, is_noting: boolean }

local shop = {}

local function begin(event: Event): Run
    return { visit = event.args, seen = {}, has_changed = false, is_noting = false }
end

local function saw(run: Run, value: number?): number
    table.insert(run.seen, value or 0)
    return value or 0
end

local function changed(run: Run)
    run.has_changed = true
    saw(run, 1)
end

local function report(run: Run): string
    return `<{run.visit.tag} {table.concat(run.seen, " ")}>`
end

local function note(run: Run)
    if run.has_changed then
        run.is_noting = true
        world.send(run.visit.book, "write_down", report(run))
        run.is_noting = false
    end
end

local function note_effect(run: Run)
    run.has_changed = true
    note(run)
end

local function finish(run: Run): string
    note(run)
    return report(run)
end

-- A turn whose note could not be sent must not stand.
local function try(run: Run, lines: () -> ())
    local ok, problem = (pcall :: any)(lines)
    if run.is_noting then
        error(problem)
    elseif not ok then
        saw(run, 0)
    end
end

local function count(entries: any): number
    local total = 0
    for _ in entries do
        total += 1
    end
    return total
end

local function or_nil(value: number): number?
    return if value == 0 then nil else value
end

function shop.write_down(self: Self, event: Event)
    self.state.lines ..= event.args
end

function shop.agree() end

function shop.decline()
    error({ code = "refused", message = "declined" })
end

function shop.forward(_: Self, event: Event)
    world.send(event.args.shop, event.args.name, event.args)
end

function shop.put_off(_: Self, event: Event)
    world.after(1, event.args.name, event.args)
end
