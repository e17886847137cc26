-- Lists the requests that it has applied, in order. The final list shows a lost, doubled or misplaced one.
local book = {}

local function append(self: Self, token: number): number
    table.insert(self.state.lines, token)
    world.emit("line", token)
    return #self.state.lines
end

function book.append(self: Self, event: Event): number
    return append(self, event.args.token)
end

-- Refuses at times, having changed nothing. A late copy of a refused request must not be applied.
function book.picky(self: Self, event: Event): number | string
    if #self.state.lines % 2 == 1 then
        return "declined"
    end
    return append(self, event.args.token)
end

-- Some of what is posted fails for a while, with no effect. It must be tried again, and nothing may pass it.
function book.receive(self: Self, event: Event)
    if self.state.is_shut then
        error({ code = "refused", message = "not yet" })
    end
    append(self, event.args.token)
end

-- A timer ends it, since two machines' wall clocks need not agree.
function book.shut(self: Self)
    self.state.is_shut = true
    world.after(150, "_open")
end

function book._open(self: Self)
    self.state.is_shut = nil
end

function book.post(self: Self, event: Event): number
    if event.args.token % 16 == 0 then
        world.send(self.state.inbox, "shut")
    end
    world.send(self.state.inbox, "receive", { token = event.args.token })
    return append(self, event.args.token)
end

-- Does one of everything and then fails, so none of it may show.
function book.spoil(self: Self, event: Event)
    append(self, event.args.token)
    world.send(self.state.inbox, "append", { token = event.args.token })
    world.after(10, "append", { token = event.args.token })
    error("spoiled")
end

return book
