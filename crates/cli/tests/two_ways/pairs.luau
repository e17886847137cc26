-- Overlaps two small handlers, and compares their answers, state, timers and times with each one-at-a-time order that their causes
-- allow. The pairs are listed, since random ones seldom meet. Batches 0 to 149 have them all.

local outcomes = require("./outcomes")

local BATCHES = 150

-- There are few places, so that any two handlers meet. A use leaves what it has seen in the answer, which is in no reach.
local USES = {
    read = 'seen ..= " " .. self.state.x',
    set = "self.state.x = K",
    count = "self.state.x += K",
    uncount = "self.state.x -= K",
    count_and_look = 'self.state.x += K; seen ..= " " .. self.state.x',
    set_y = "self.state.y = K",
    timer = 'world.after(2500, "_tK")',
    timer_and_set = 'world.after(2500, "_tK"); self.state.y = K',
    time_and_set = "at = world.now(); self.state.y = K",
    add_row = 'rows:set(`r{rows:count()}`, { n = K })',
    edit_row = 'do local row = rows:get("r0"); if row then row.n += K; seen ..= " " .. row.n end end',
    append = "table.insert(self.state.list, K)",
    cancel = 'world.cancel("_t10"); self.state.y = K',
    offer = 'seen ..= if world.offer("ann") then " offered" else " none"',
}
local FAMILIES = {
    { "count", "uncount", "count_and_look" },
    { "count", "set", "read" },
    { "timer_and_set", "timer", "set_y" },
    { "time_and_set", "count" },
    { "add_row", "edit_row" },
    { "append", "count_and_look" },
    { "cancel", "timer" },
    { "offer", "set", "read" },
}

local DELAYS_MS = { slow = 80, fast = 10, slow1 = 80, fast1 = 10, slow2 = 80, fast2 = 10, overdue = 400 }

local function write(region: string): string
    return `world.write("{region}:a", \{ add = \{ n = 1 } })`
end

local function trade(region: string): string
    return `world.trade(\{ with = "{region}:a", give = \{ coins = 1 } })`
end

local TRADES = `world.all(\{ function() {trade("slow1")} end, function() {trade("fast1")} end })`
local FIRST_WAITS = {
    {},
    { write("slow1") },
    { write("slow1"), write("slow1") },
    { write("fast1"), trade("slow1") },
    { write("overdue") },
    { write("fast1"), TRADES },
}
local SECOND_WAITS = { {}, { write("fast2") }, { write("fast2"), write("slow2") }, { write("fast2"), trade("slow2") } }

-- The ways in which the first handler can cause the second.
local CAUSES = {
    'world.send(self.id, "second")',
    'world.call("slow:a", "answer")',
    'world.call("slow:a", "answer_as_leaf", self.id)',
    'world.send("fast:a", "call_back")',
    'world.send("fast:a", "call_later")',
}
local FAR = [[return {
    price = function() return 7 end,
    answer = function(_, event) world.send(event.from, "second") end,
    answer_as_leaf = function(_, event) world.send(event.args, "second"); world.sleep(50) end,
    call_back = function(_, event) world.call(event.from, "second") end,
    call_later = function(_, event) world.after(1, "_call", event.from, { id = event.from }) end,
    _call = function(_, event) world.call(event.args, "second") end,
}]]

type Pair = { first: string, second: string, cause: string?, has_offer: boolean }

-- Every handler with one of these uses after each of these waits.
local function handlers(uses: { string }, waits: { string }, amount: number): { string }
    local bodies = { "" }
    for at = 1, math.max(#waits, 1) do
        local longer = {}
        for _, body in bodies do
            for _, use in uses do
                table.insert(longer, `{body}{waits[at] or ""}\n{string.gsub(USES[use], "K", tostring(amount))}\n`)
            end
        end
        bodies = longer
    end
    return bodies
end

local function each_pair(visit: (Pair) -> ())
    for _, uses in FAMILIES do
        local has_offer = uses[1] == "offer"
        for _, first_waits in FIRST_WAITS do
            for _, first in handlers(uses, first_waits, 10) do
                for _, second_waits in SECOND_WAITS do
                    for _, second in handlers(if has_offer then { "set", "read" } else uses, second_waits, 100) do
                        visit({ first = first, second = second, has_offer = has_offer })
                        for _, cause in if has_offer or #second_waits > 0 then {} else CAUSES do
                            visit({ first = first, second = second, cause = cause, has_offer = false })
                        end
                    end
                end
            end
        end
    end
end

-- A handler that another has caused has no one to answer, so it keeps what it has seen in a store.
local function source_of(pair: Pair, cause: string): string
    local second_ends = if pair.cause then 'world.store("seen"):set("it", { seen, at })' else "return { seen, at }"
    return 'local o, rows = {}, world.store("rows")\n'
        .. 'function o._t10(self) self.state.fired ..= " 10" end\nfunction o._t100(self) self.state.fired ..= " 100" end\n'
        .. `function o.first(self)\nlocal seen, at = "", 0\n{cause}\n{pair.first}return \{ seen, at }\nend\n`
        .. `function o.second(self)\nlocal seen, at = "", 0\n{pair.second}{second_ends}\nend\nreturn o`
end

local runs = 0

-- With no `gap_ms`, each handler ends before the next is sent. Also returns whose time was the earlier, if both took one.
local function run(pair: Pair, script: string, order: { string }, gap_ms: number?, crashes: boolean?): (string, string?)
    runs += 1
    local id, pending, answers, times = `home:o{runs}`, {}, {}, {}
    sim.spawn(id, { script = script, items = { coins = 99 }, state = { x = 0, y = 0, fired = "", list = {} } })
    for _, name in order do
        local offer = { avatar = "ann", offer = { give = { coins = 1 }, lasts_ms = 20000 } }
        pending[name] = sim.start(id, name, if name == "second" and pair.has_offer then offer else nil)
        answers[name] = if gap_ms then nil else { pcall(sim.wait, pending[name]) }
        sim.advance(gap_ms or 5)
    end
    if crashes then
        sim.crash(id)
    end
    for _, name in order do
        answers[name] = answers[name] or { pcall(sim.wait, pending[name]) }
    end
    local has_timer = string.find(pair.first .. pair.second, "world.after", 1, true)
    sim.advance(if has_timer then 3200 elseif crashes then 1500 elseif pair.cause then 500 else 0)
    if pair.cause then
        answers.second = { true, sim.store(id, "seen").it or { "lost", 0 } }
    end
    local seen = {}
    for name, answer in answers do
        seen[name] = outcomes.of(answer[1], if answer[1] then answer[2][1] else answer[2])
        times[name] = if answer[1] and answer[2][2] > 0 then answer[2][2] else nil
    end
    local is_in_order = times.first and times.second and times.first ~= times.second
    local earlier = if not is_in_order then nil elseif times.first < times.second then "first" else "second"
    return outcomes.show({ seen, sim.get(id).state, sim.store(id, "rows"), outcomes.misses()[id] and "beyond its reach" }), earlier
end

local function compare(pair: Pair, case: number): string?
    local overlapping, serial = `s{case}`, `u{case}`
    sim.deploy(overlapping, source_of(pair, pair.cause or ""))
    sim.deploy(serial, source_of(pair, ""))
    local allowed = { first = run(pair, serial, { "first", "second" }) }
    allowed.second = if pair.cause then nil else run(pair, serial, { "second", "first" })
    local sent = if pair.cause then { "first" } else { "first", "second" }
    for _, gap_ms in if pair.cause then { 0 } else { 1, 40, 130 } do
        local crashes = case % 10 == 0 and gap_ms == 40
        local got, earlier = run(pair, overlapping, sent, gap_ms, crashes)
        if if earlier then got ~= allowed[earlier] else got ~= allowed.first and got ~= allowed.second then
            local how = `{gap_ms} ms apart{if crashes then ", with a crash" else ""}, {earlier or "neither"} has the earlier time`
            return `{pair.cause or ""}\n{pair.first}-- and\n{pair.second}{how}: {got}\nis not among {outcomes.show(allowed)}`
        end
    end
    return nil
end

return function(batch: number)
    sim.deploy("far", FAR)
    for region, ms in DELAYS_MS do
        sim.spawn(`{region}:a`, { script = "far" })
        sim.send(`{region}:a`, "price")
        sim.slow(`{region}:a`, ms)
    end
    sim.spawn("ann", { items = { coins = 9 } })
    local chosen, differences = {}, {}
    -- The same shuffle deals the pairs out for every batch.
    math.randomseed(1)
    each_pair(function(pair)
        if math.random(BATCHES) - 1 == batch % BATCHES then
            table.insert(chosen, pair)
        end
    end)
    for case, pair in chosen do
        differences[#differences + 1] = compare(pair, case)
    end
    assert(#chosen > 0, "the batch is empty")
    outcomes.report(differences)
end
