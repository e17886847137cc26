-- Listens, replies and addressed emits, as a creator meets them.
local TALKER = [[
local talker = {}
local function note(self, line) table.insert(self.state.trail, line) end
function talker.say(_, event)
    for n = event.args.from, event.args.to do
        world.emit(event.args.name or "chat", n, event.args.options)
    end
    assert(not event.args.fails)
end
function talker.listen(_, event)
    world.listen("hall:host", "chat", event.args or "_hear")
end
function talker.listen_and_fail()
    world.listen("hall:host", "chat", "_hear")
    error("undone")
end
function talker.listen_to_many()
    for n = 1, 65 do world.listen("hall:host", `chat{n}`, "_hear") end
end
function talker.unlisten() world.unlisten("hall:host", "chat") end
function talker._hear(self, event) note(self, event.args.data) end
function talker._hear_slowly(self, event)
    note(self, "begins")
    world.sleep(50)
    note(self, event.args.data)
end
function talker._hear_once(self, event)
    world.unlisten(event.args.id, event.args.name)
    note(self, event.name)
end
function talker._hear_badly(self, event)
    if event.args.data == 2 then error({ code = "overloaded", message = "not now" }) end
    note(self, event.args.data)
end
function talker._missed(self, event) note(self, `missed {event.args.id} {event.args.name}`) end

function talker.ask(_, event)
    for at, ms in event.args.waits do
        world.send(event.args.id or "hall:host", event.args.name or "answer", ms, { reply = "_reply", context = at })
    end
    assert(not event.args.fails)
end
function talker.give_up() world.cancel("_reply") end
function talker.answer(self, event)
    if event.args < 0 then
        world.read("far:post", { fresh = true })
    elseif event.args > 0 then
        world.sleep(event.args)
    end
    note(self, `{event.name} {event.from} {event.args}`)
    return event.args
end
function talker.refuse() error({ code = "denied", message = "no comment" }) end
function talker._reply(self, event)
    note(self, `{event.args.context}: {event.args.result or event.args.error.code}`)
end

function talker.emit_with(_, event) world.emit("chat", 1, event.args) end
function talker.emit_to_sender(_, event) world.emit("chat", 1, { to = event.avatar }) end
function talker.keep_for_sender(_, event) world.emit("chat", 1, { to = event.avatar, keep = event.args }) end
function talker.send_with(_, event) world.send("hall:host", "answer", 0, event.args) end
return talker
]]
local MISSED = "missed hall:host chat"

local function setup()
    sim.deploy("talker", TALKER)
    for _, id in { "hall:host", "hall:guest", "yard:guest", "far:post" } do
        sim.spawn(id, { script = "talker", state = { trail = {} } })
    end
end

local function say(from, to, name)
    sim.send("hall:host", "say", { args = { from = from, to = to, name = name } })
end

local function trail(id)
    sim.advance(500)
    return sim.get(id or "yard:guest").state.trail
end

test("listeners near and far hear the saved emits of one name, from their listen to their unlisten", function()
    setup()
    say(1, 1)
    expect_error("script_error", sim.send, "yard:guest", "listen_and_fail")
    say(2, 2)
    sim.advance(100)
    sim.send("yard:guest", "listen")
    sim.send("hall:guest", "listen")
    say(3, 5)
    say(6, 6, "gossip")
    expect_error("script_error", sim.send, "hall:host", "say", { args = { from = 7, to = 7, fails = true } })
    expect(trail(), { 3, 4, 5 })
    sim.send("yard:guest", "unlisten")
    sim.advance(60000)
    say(8, 8)
    expect({ trail(), trail("hall:guest") }, { { 3, 4, 5 }, { 3, 4, 5, 8 } })
end)

test("a listen has one run at a time, and keeps its place when it is set again", function()
    setup()
    sim.send("yard:guest", "listen", { args = "_hear_slowly" })
    say(1, 4)
    sim.advance(70)
    sim.send("yard:guest", "listen")
    expect(trail(), { "begins", 1, "begins", 2, 3, 4 })
end)

test("a listener that stops in its handler hears no more", function()
    setup()
    sim.send("yard:guest", "listen", { args = "_hear_once" })
    say(1, 3)
    expect(trail(), { "_hear_once" })
end)

test("a listener is told of a gap after either end's failover, and then hears again", function()
    for _, crashed in { "hall:host", "yard:guest" } do
        if crashed == "hall:host" then
            setup()
            sim.send("yard:guest", "listen")
        end
        sim.write("yard:guest", { set = { trail = {} } })
        sim.crash(crashed)
        sim.advance(20000)
        say(1, 1)
        local heard = trail()
        expect({ heard[1], heard[#heard] }, { MISSED, 1 })
    end
end)

test("a listen that could not reach its emitter is told of what was said meanwhile", function()
    setup()
    sim.cut("hall:host")
    sim.send("yard:guest", "listen")
    say(1, 1)
    sim.heal()
    sim.advance(3000)
    say(2, 2)
    expect(trail(), { MISSED, 2 })
end)

test("emits past the rate are one gap", function()
    setup()
    sim.send("yard:guest", "listen")
    sim.advance(2000)
    say(1, 300)
    sim.advance(100)
    say(301, 301)
    local heard = trail()
    expect({ #heard, heard[200], heard[201], heard[202] }, { 202, 200, MISSED, 301 })
end)

test("a run that fails for a passing cause is a gap, and is listed", function()
    setup()
    sim.send("yard:guest", "listen", { args = "_hear_badly" })
    say(1, 3)
    expect(trail(), { 1, MISSED, 3 })
    expect(sim.failed("yard:guest")[1].handler, "_hear_badly")
    expect_error("limit", sim.send, "yard:guest", "listen_to_many")
end)

test("replies come as their answers do, with their contexts, while the asker is free", function()
    setup()
    expect_error("script_error", sim.send, "yard:guest", "ask", { args = { waits = { 0 }, fails = true } })
    sim.send("yard:guest", "ask", { args = { waits = { 700, 0 } } })
    expect(trail(), { "2: 0" })
    sim.crash("yard:guest")
    sim.advance(70000)
    expect(trail(), { "2: 0", "1: 700" })
    expect(trail("hall:host"), { "answer yard:guest 0", "answer yard:guest 700" })
end)

test("sends that want replies keep their order", function()
    setup()
    sim.slow("far:post", 100)
    sim.send("yard:guest", "ask", { args = { waits = { -1, 0 } } })
    expect(trail("hall:host"), { "answer yard:guest -1", "answer yard:guest 0" })
end)

local CLERK = [[
local clerk = {}
function clerk._init(self)
    if self.state.opens_in_ms then world.sleep(self.state.opens_in_ms) end
end
function clerk.post(_, event)
    for _, how in event.args do
        world.send("hall:clerk", "file", how, if how == "asks" then { reply = "_reply" } else nil)
    end
end
function clerk.file(self, event)
    if self.state.is_busy and event.args == "tells" then error({ code = "overloaded" }) end
    table.insert(self.state.trail, event.args)
end
function clerk._reply(self, event)
    table.insert(self.state.trail, if event.args.error then event.args.error.code else "filed")
end
return clerk
]]

local function post_to_clerk(state, letters)
    sim.deploy("clerk", CLERK)
    sim.spawn("yard:guest", { script = "clerk", state = { trail = {} } })
    sim.spawn("hall:clerk", { script = "clerk", state = state })
    sim.send("yard:guest", "post", { args = letters })
    sim.advance(30000)
end

test("sends with and without replies keep their order at an object that is slow to start", function()
    local letters = { "tells", "asks", "tells", "asks", "tells" }
    post_to_clerk({ trail = {}, opens_in_ms = 20000 }, letters)
    expect({ trail("hall:clerk"), trail() }, { letters, { "filed", "filed" } })
end)

test("a send with a reply does not pass an earlier send that is being tried again", function()
    post_to_clerk({ trail = {}, is_busy = true }, { "tells", "asks" })
    sim.write("hall:clerk", { set = { is_busy = false } })
    sim.advance(90000)
    expect({ trail("hall:clerk"), trail() }, { { "tells" }, { "overloaded" } })
end)

test("a reply has the error of a refusal or a missing object", function()
    setup()
    sim.send("yard:guest", "ask", { args = { waits = { 0 }, name = "refuse" } })
    sim.advance(100)
    sim.send("yard:guest", "ask", { args = { waits = { 0 }, id = "hall:nobody" } })
    expect({ trail(), sim.failed("yard:guest") }, { { "1: denied", "1: not_found" }, {} })
end)

test("after a minute the reply is a timeout, and the send may still apply", function()
    setup()
    sim.cut("hall:host")
    sim.send("yard:guest", "ask", { args = { waits = { 0 } } })
    sim.advance(58000)
    expect(trail(), {})
    sim.advance(3000)
    sim.heal()
    sim.advance(5000)
    expect({ trail(), trail("hall:host") }, { { "1: timeout" }, { "answer yard:guest 0" } })
end)

test("a cancel ends the wait for replies", function()
    setup()
    sim.send("yard:guest", "ask", { args = { waits = { 200 } } })
    sim.send("yard:guest", "give_up")
    expect(trail(), {})
end)

test("an avatar gets ten of a creator's emits a second, wherever it is, and none while logged out", function()
    setup()
    sim.spawn("ada")
    local function whisper(from, to)
        sim.send("hall:host", "say", { args = { from = from, to = to, options = { to = "ada" } } })
        sim.advance(1000)
    end
    sim.send("yard:guest", "listen")
    whisper(0, 0)
    sim.place("ada", "pier")
    whisper(1, 15)
    sim.place("ada", "yard")
    whisper(16, 16)
    local heard = sim.emits_to("ada")
    expect({ #heard, heard[1], heard[11].data }, { 11, { id = "hall:host", name = "chat", data = 1 }, 16 })
    expect({ trail(), sim.emits("hall:host"), sim.failed("hall:host"), #sim.logs() }, { {}, {}, {}, 5 })
end)

test("no one overhears a kept emit, even if its avatar turns out to be nil", function()
    setup()
    sim.send("yard:guest", "listen")
    sim.send("hall:host", "keep_for_sender", { args = true })
    expect({ trail(), sim.emits("hall:host"), #sim.feed() }, { {}, {}, 1 })
    expect_error("invalid", sim.send, "hall:host", "keep_for_sender", { args = false })
end)

test("bad options are refused, and nothing is sent", function()
    setup()
    for _, options in { { to = "hall:host" }, { to = 7 }, { keep = "yes" }, { kept = true } } do
        expect_error("invalid", sim.send, "yard:guest", "emit_with", { args = options })
    end
    expect_error("invalid", sim.send, "yard:guest", "emit_to_sender")
    for _, options in { { context = 1 }, { reply = 7 }, { reply = "a b" }, { timeout_ms = 5 } } do
        expect_error("invalid", sim.send, "yard:guest", "send_with", { args = options })
    end
    expect({ trail("hall:host"), sim.emits("yard:guest"), sim.feed() }, { {}, {}, {} })
    sim.send("yard:guest", "emit_with", { args = 12 })
    expect(#sim.emits("yard:guest"), 1)
    for _, call in { 'world.listen("a:b", "chat", "_haer")', 'world.send("a:b", "ask", 1, { reply = "_haer" })' } do
        expect_error("invalid", sim.deploy, "typo", `return \{ _hear = function() {call} end }`)
    end
end)
