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
    if event.args.token % 16 == 0 and world.now() < event.args.posted_at + 150 then
        error({ code = "refused", message = "not yet" })
    end
    append(self, event.args.token)
end

function book.post(self: Self, event: Event): number
    world.send(self.state.inbox, "receive", { token = event.args.token, posted_at = world.now() })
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
