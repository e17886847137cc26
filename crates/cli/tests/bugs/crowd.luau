-- Plays a creator's scripts against a crowd. Each round shuffles the requests, spaces them out and adds one kind of trouble.

local ROUNDS = 1
local TROUBLES = { "calm", "slow", "cut", "crash" }
local GAPS_MS = { 0, 0, 0, 0, 1, 1, 2, 3, 5, 10, 30, 70 }
local OUTAGE_CODES = { "timeout", "stale", "refused", "overloaded", "partial" }

local crowd = { AVATARS = { "ada", "bo", "cy", "di" }, PURSE = 100 }

-- The other party of most stories, with one handler for each thing that a callee can do.
local DESK = [[
function M.quote() return 5 end
function M.next(self) self.state.n += 1; return self.state.n end
function M.note(self, event) table.insert(self.state.log, event.args); return #self.state.log end
function M.dawdle(_, event) world.sleep(event.args); return 5 end
function M.peek(_, event) return world.read(event.from, event.args).state end
function M.gift(_, event) world.trade({ with = event.from, give = event.args }) end
function M.back(_, event) return world.call(event.from, event.args.name, event.args.args) end
function M.refuse(self) self.state.n += 1; error({ code = "denied", message = "no" }) end
function M.relay(_, event) return world.call(event.args.id, event.args.name, event.args.args) end
]]

function crowd.deploy(name: string, handlers: string)
    sim.deploy(name, `local M = \{}\n{handlers}\nreturn M`)
end

function crowd.state(id: string)
    return sim.get(id).state
end

function crowd.held(id: string, item: string): number
    return sim.get(id).items[item] or 0
end

function crowd.spent(): number
    local spent = 0
    for _, avatar in crowd.AVATARS do
        spent += crowd.PURSE - crowd.held(avatar, "coins")
    end
    return spent
end

function crowd.size(entries): number
    local size = 0
    for _ in entries or {} do
        size += 1
    end
    return size
end

function crowd.distinct(values)
    local seen = {}
    for _, value in values do
        assert(not seen[value], `{value} came twice`)
        seen[value] = true
    end
end

function crowd.rising(values)
    for index = 2, #values do
        assert(values[index - 1] < values[index], `out of order: {table.concat(values, " ")}`)
    end
end

-- One event from each avatar, with its place in `AVATARS` as the arguments unless others are given.
function crowd.each(id: string, name: string, args: any?)
    local requests = {}
    for index, avatar in crowd.AVATARS do
        local offer = { give = { coins = 50 } }
        requests[index] = { id = id, name = name, event = { avatar = avatar, args = args or index, offer = offer } }
    end
    return requests
end

function crowd.once(id: string, name: string, args: any?)
    return { { id = id, name = name, event = { args = args } } }
end

-- Something that the test does itself in the thick of it, such as a plain write.
function crowd.act(name: string, action)
    return { { name = name, action = action } }
end

function crowd.write(id: string, change)
    return crowd.act("write", function()
        return sim.write(id, change)
    end)
end

local function dice(text: string)
    local seed = 1
    for index = 1, #text do
        seed = (seed * 131 + text:byte(index)) % 2147483647
    end
    return function(choices)
        seed = seed * 48271 % 2147483647
        local count = if type(choices) == "table" then #choices else choices
        local index = seed // 7 % count + 1
        return if type(choices) == "table" then choices[index] else index
    end
end

local function build(story): { string }
    local ids = { "far:desk", "sea:desk", "ada", "bo" }
    crowd.deploy("desk", DESK)
    for _, id in { "far:desk", "sea:desk" } do
        sim.spawn(id, { script = "desk", state = { n = 0, log = {} }, items = { coins = 500, sword = 50 } })
    end
    for _, avatar in crowd.AVATARS do
        sim.spawn(avatar, { items = { coins = crowd.PURSE } })
    end
    for name, handlers in story.scripts do
        crowd.deploy(name, handlers)
    end
    for _, object in story.objects do
        sim.spawn(object[1], { script = object[2], state = object[3], items = object[4] })
        table.insert(ids, object[1])
        table.insert(ids, object[1])
    end
    return ids
end

local function play(story, trouble: string, roll)
    local ids = build(story)
    local requests = {}
    for _, group in story.requests do
        for _, request in group do
            table.insert(requests, roll(#requests + 1), table.clone(request))
        end
    end
    if trouble == "slow" or (trouble ~= "calm" and roll(2) == 1) then
        for _ = 1, 3 do
            local id, ms = roll(ids), roll({ 5, 15, 30 })
            print("slow", id, ms)
            sim.slow(id, ms)
        end
    end
    local strike, began = roll(#requests), sim.now()
    local pace = roll({ 0, 0.3, 1, 1 })
    for index, request in requests do
        print(sim.now() - began, request.id, request.name, request.event and request.event.avatar)
        if request.action then
            request.ok, request.result = pcall(request.action)
        else
            request.pending = sim.start(request.id, request.name, request.event)
        end
        local gap = math.round(roll(GAPS_MS) * pace)
        if gap > 0 then
            sim.advance(gap)
        end
        if index == strike and (trouble == "cut" or trouble == "crash") then
            sim.advance(roll(12))
            local id = roll(ids)
            print(sim.now() - began, trouble, id)
            sim[trouble](id)
        end
    end
    if trouble == "cut" then
        sim.advance(roll({ 50, 400, 1200, 2600 }))
        sim.heal()
    end

    local run = { clean = true, requests = requests }
    local surprise
    for _, request in requests do
        if request.pending then
            request.ok, request.result = pcall(sim.wait, request.pending)
        end
        if request.ok then
            print(request.name, request.result)
        else
            local code = request.result.code
            print(request.name, "raised", code, request.result.message)
            if not table.find(story.errors or {}, code) then
                run.clean = false
                if trouble == "calm" or trouble == "slow" or not table.find(OUTAGE_CODES, code) then
                    surprise = `{request.name} raised {code}: {request.result.message}`
                end
            end
        end
    end
    assert(not surprise, surprise)
    sim.heal()
    sim.advance((story.settle_ms or 300) + (if trouble == "cut" or trouble == "crash" then 6000 else 0))

    -- The results of the requests of that name that succeeded.
    function run.results(name: string)
        local results = {}
        for _, request in requests do
            if request.name == name and request.ok and request.result ~= nil then
                table.insert(results, request.result)
            end
        end
        return results
    end
    -- Fails unless `actual` is `expected`. After an outage, it may be anything from `least` to that.
    function run.reaches(actual: number, expected: number, least: number?)
        assert(actual == expected or (not run.clean and actual < expected and actual >= (least or 0)), `{actual}, not {expected}`)
    end
    story.check(run)
end

function crowd.story(name: string, story)
    for _, trouble in TROUBLES do
        for round = 1, ROUNDS do
            local title = `{name} ({trouble} {round})`
            test(title, function()
                play(story, trouble, dice(title))
            end)
        end
    end
end

return crowd
