-- A square's criers number their cries, and everyone keeps a record of what they hear, ask and answer. The `messages`
-- checker judges those records.
local square = {}

type Order = { tag: string, other: string, how: string, ms: number }

local function note(self: Self, list: string, line: any)
    self.state[list] = self.state[list] or {}
    table.insert(self.state[list], line)
end

local function dawdle(order: Order)
    if order.how == "pause" then
        world.read(order.other, { fresh = true })
    elseif order.how == "call" then
        pcall(world.call, order.other, "nod")
    elseif order.how == "sleep" then
        world.sleep(order.ms, { hold = false })
    end
end

function square.nod() end

function square.cry(self: Self, event: Event): number
    local order: Order = event.args
    dawdle(order)
    self.state.cried += 1
    local padding = if order.how == "large" then string.rep("!", 1100) else nil
    local news = { n = self.state.cried, order = order, padding = padding }
    world.emit("news", news)
    world.emit("news", news, { keep = true })
    if order.how == "fail" then
        error("hoarse")
    end
    return self.state.cried
end

function square.whisper(self: Self, _event: Event): number
    self.state.whispered = (self.state.whispered or 0) + 1
    world.emit("psst", { n = self.state.whispered }, { to = self.state.guest })
    return self.state.whispered
end

function square.listen(_self: Self, event: Event)
    world.listen(event.args.other, "news", "_hear")
end

function square._hear(self: Self, event: Event)
    dawdle(event.args.data.order)
    note(self, "heard", { crier = event.args.id, n = event.args.data.n })
end

function square._missed(self: Self, event: Event)
    note(self, "heard", { crier = event.args.id })
end

function square.ask(self: Self, event: Event)
    local order: Order = event.args
    note(self, "asked", order.tag)
    world.send(order.other, "answer", order, { reply = "_reply", context = { tag = order.tag, of = order.other } })
end

function square.answer(self: Self, event: Event): string
    local order: Order = event.args
    if order.how == "fail" then
        error({ code = "denied", message = "no comment" })
    end
    order.other = event.from :: string
    dawdle(order)
    note(self, "answered", order.tag)
    return order.tag
end

function square._reply(self: Self, event: Event)
    local reply = event.args
    local code = reply.error and reply.error.code
    note(self, "replies", { tag = reply.context.tag, of = reply.context.of, result = reply.result, code = code })
end

-- Sparks have few names, so that an id is often made again.
function square.light(_self: Self, event: Event)
    world.spawn({ name = "spark" .. event.args.ms % 3, script = "square", state = { ms = event.args.ms } })
end

function square._init(self: Self)
    if self.state.ms and self.state.ms % 5 > 0 then
        world.after(self.state.ms, "_burst")
    end
end

function square._burst()
    world.emit("bang")
    world.destroy()
end

return square
