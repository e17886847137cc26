-- Handlers that have an effect, and then need memory.

local pages = world.store("pages")
local till = {}

local ways: { [string]: (any, any, string) -> () } = {
    state = function(self, _, load)
        self.state.record = load
    end,
    store = function(_, _, load)
        pages:set("record", load)
    end,
    timer = function(_, _, load)
        world.after(1e9, "_ring", load)
    end,
    sleep = function(_, _, load)
        world.sleep(1)
        assert(#load > 0, "it keeps its load")
    end,
    branch = function(_, _, load)
        world.all({
            function()
                world.sleep(1)
            end,
            function()
                pages:set("record", load)
            end,
        })
    end,
    branches = function()
        world.all({
            function()
                world.sleep(1_000)
                for page = 1, 3 do
                    pages:set(`record{page}`, string.rep("x", 60_000))
                end
            end,
            function()
                world.sleep(1_050)
            end,
        })
    end,
    beside_a_trade = function(_, args)
        world.all({
            function()
                world.sleep(1_000)
                world.sleep(1)
                for page = 1, 3 do
                    pages:set(`record{page}`, string.rep("x", 60_000))
                end
            end,
            function()
                world.sleep(990)
                world.trade({ with = args.to, give = { coins = 1 } })
            end,
            function()
                world.sleep(990)
                world.read(args.to, { fresh = true })
            end,
        })
    end,
    beside_a_call = function(_, args)
        world.all({
            function()
                world.sleep(1_000)
                for page = 1, 3 do
                    pages:set(`record{page}`, string.rep("x", 60_000))
                end
            end,
            function()
                world.call(args.to, "take_slowly")
            end,
        })
    end,
    caught = function(self, _, load)
        self.state.refusal = select(2, pcall(pages.set, pages, "record", load)).code
    end,
    locked = function(_, _, load)
        pages:set("record", load)
    end,
    send = function(_, args, load)
        world.send(args.to, "take", load)
    end,
    write = function(_, args, load)
        world.write(args.to, { set = { load = load }, add = { taken = 1 } })
    end,
    call = function(_, args, load)
        world.call(args.to, "keep", load)
    end,
    small_call = function(_, args)
        world.call(args.to, "keep")
    end,
    call_of_a_clerk = function(_, args, load)
        world.call(args.clerk, "hand_on", { to = args.to, load = load })
    end,
    keyed_call = function(_, args)
        world.call(args.to, "take", nil, { key = args.key })
    end,
    sleeping_call = function(_, args, load)
        world.call(args.to, "take_slowly", load)
    end,
    call_beside_a_sleep = function(_, args, load)
        world.all({
            function()
                world.call(args.to, "keep", load)
            end,
            function()
                world.sleep(50)
            end,
        })
    end,
    trade = function(_, args)
        world.trade({ with = args.to, give = args.give })
    end,
    trade_beside_a_sleep = function(_, args)
        world.all({
            function()
                world.sleep(1)
            end,
            function()
                world.sleep(0)
                world.trade({ with = args.to, give = args.give })
            end,
        })
    end,
    caught_write = function(self, args, load)
        self.state.refusal = select(2, pcall(world.write, args.to, { set = { load = load } })).code
    end,
    keyed_write = function(_, args, load)
        world.write(args.to, { set = { load = load }, add = { taken = 1 } }, { key = "once" })
    end,
    half_a_call = function(_, args, load)
        world.call(args.to, "take_then_keep", load)
    end,
    feigned = function(_, args)
        world.call(args.to, "feign", args.refusal)
    end,
    watch = function()
        world.watch("elsewhere:sign", "_ring")
    end,
    spawn = function()
        world.spawn({ name = "stand", script = "stand" })
    end,
    too_large = function(self, _, load)
        self.state.record = string.rep(load, 3)
    end,
}

function till.sell(self: any, event: any)
    if event.args.way == "locked" then
        world.lock("till")
    end
    self.state.paid += 1
    world.sleep(event.args.ms or 1_000)
    world.send(event.args.thanks_to or self.id, "thank")
    ways[event.args.way](self, event.args, string.rep("x", 30_000))
    self.state.done += 1
end

function till.thank(self: any)
    self.state.thanks += 1
end

function till.take(self: any)
    self.state.taken += 1
end

function till.keep(self: any, event: any)
    pages:set("kept", event.args)
    self.state.taken += 1
end

function till.draw_and_keep(self: any)
    pages:set("kept", string.rep("x", 30_000 + math.random(9)))
    self.state.taken += 1
end

function till.take_then_keep(self: any, event: any)
    self.state.taken += 1
    world.write(event.from, { add = { thanks = 1 } })
    local _, refusal = pcall(pages.set, pages, "kept", event.args)
    world.write(event.from, { add = { thanks = 1 } })
    error(refusal)
end

function till.hand_on(_, event: any)
    world.call(event.args.to, "keep", event.args.load)
end

function till.hand_on_twice(self: any, event: any)
    local function hand_on()
        till.hand_on(self, event)
    end
    world.all({ hand_on, hand_on })
end

function till.feign(_, event: any)
    error({ code = "limit", message = event.args })
end

function till.mirror(self: any, event: any)
    self.state.paid += 1
    world.write(event.args.to, { set = { load = event.args.load } })
end

function till.mirror_in_haste(self: any, event: any)
    self.state.paid += 1
    world.write(event.args.to, { set = { load = event.args.load } }, { timeout_ms = event.args.timeout_ms })
end

function till.declare(self: any, event: any)
    self.state.paid += 1
    world.call(event.args.to, "keep_and_mark", event.args.load)
end

function till.mirror_later(self: any, event: any)
    self.state.paid += 1
    world.sleep(1)
    world.write(event.args.to, { set = { load = event.args.load } })
end

function till.mirror_and_record(self: any, event: any)
    till.mirror(self, event)
    self.state.done += 1
end

function till.file(self: any, event: any)
    self.state.paid += 1
    world.sleep(1)
    world.call(event.args.to, "keep_and_mark", event.args.load, { hold = false })
    self.state.done += 1
end

function till.keep_and_mark(self: any, event: any)
    pages:set("kept", event.args)
    self.state.marks = (self.state.marks or "") .. string.sub(event.args, 1, 1)
end

function till.send_on(_, event: any)
    world.send(event.args.to, "show", event.args.load)
end

function till.show(self: any, event: any)
    self.state.load = event.args
end

function till.pass_on(_, event: any)
    world.write(event.args.to, { set = { load = event.args.load } })
end

function till.take_slowly(self: any)
    world.sleep(1_500)
    self.state.taken += 1
end

function till.hoard(self: any, event: any)
    self.state.paid += 1
    world.sleep(500)
    for page = 1, 400 do
        pcall(pages.set, pages, `{event.args}:{page}`, string.rep("x", 2_000))
    end
end

function till.watch_many(_: any, event: any)
    for number = 1, 60 do
        world.watch(`{event.args}:{number}`, "_ring", { max_age_ms = 60_000 })
    end
end

function till.send_in_vain()
    for _ = 1, 15 do
        world.send("nowhere:sign", "take", string.rep("x", 60_000))
    end
end

function till.book_then_record(self: any, event: any)
    world.write(event.args, { add = { taken = 1 } })
    pages:set("record", string.rep("x", 30_000))
    self.state.done += 1
end

function till.page()
    world.sleep(200)
    return string.rep("x", 10_000)
end

function till.report(self: any, event: any)
    self.state.paid += 1
    for _ = 1, 4 do
        world.call(event.args.book, "page")
        if event.args.sleeps then
            world.sleep(200)
        end
    end
    self.state.done += 1
end

-- Each stop calls the next, and the last one sends to `tell`.
function till.relay(self: any, event: any)
    local args = event.args
    if args.is_paid or event.from == nil then
        self.state.paid += 1
        world.sleep(args.ms or 1)
    end
    if args.keeper == self.id then
        pages:set("kept", args.load)
    end
    local stop = table.remove(args.stops, 1)
    if stop then
        world.call(stop, "relay", args, { hold = false })
    else
        world.send(args.tell, "thank")
    end
    if event.from == nil then
        self.state.done += 1
    end
end

function till.take_stock(self: any, event: any)
    self.state.paid += 1
    world.sleep(300, { hold = false })
    self.state.taken = world.call(event.args.clerk, "count_slowly") + self.state.taken
    world.send(event.args.books, "thank")
    self.state.done += 1
end

function till.count_slowly(): number
    world.sleep(500)
    return 1
end

function till.file_twice(self: any, event: any)
    local args = event.args
    if args.is_paid then
        self.state.paid += 1
    end
    if args.clerk then
        world.call(args.clerk, "file_twice", { to = args.to, log = args.log, load = args.load, ms = args.ms })
    else
        world.all({
            function()
                if args.ms then
                    world.sleep(args.ms)
                end
                world.call(args.log, "take_slowly", nil, { hold = false })
            end,
            function()
                world.call(args.to, "keep", args.load, { hold = false })
            end,
        })
    end
    self.state.done += 1
end

function till.forward(self: any, event: any)
    self.state.paid += 1
    world.call(event.args.via, "send_on", event.args.send)
    self.state.done += 1
end

function till.try_both(self: any, event: any)
    local function note()
        world.call(event.args.log, "take")
    end
    local function keep()
        world.call(event.args.to, "keep", "small")
    end
    if event.args.is_caught_inside then
        world.all({
            note,
            function()
                pcall(keep)
                error("sold out")
            end,
        })
    end
    self.state.refusal = select(2, pcall(world.all, { note, keep })).code
end

function till.scatter(_, event: any)
    world.call(event.args.clerk, "send_load", event.args)
end

function till.send_load(_, event: any)
    for _ = 1, 3 do
        world.send(event.args.to, "take_in_turn", { ms = event.args.ms, load = string.rep("x", 20_000) })
    end
end

function till.take_in_turn(self: any, event: any)
    self.state.taken += 1
    world.sleep(event.args.ms, { hold = true })
    self.state.done = self.state.taken
end

function till.consult(self: any, event: any)
    self.state.paid += 1
    world.sleep(1)
    world.call(event.args.books, "ponder", event.args, { hold = false })
    self.state.done += 1
end

function till.ponder(self: any, event: any)
    if event.args.is_paid then
        self.state.paid += 1
    end
    world.sleep(event.args.ms, { hold = false })
    if event.args.clerk then
        world.call(event.args.clerk, "send_on", { to = self.id }, { hold = false })
    else
        pages:set("kept", string.rep("x", 30_000))
    end
end

function till.audit()
    world.lock("till")
end

function till._ring() end

return till
