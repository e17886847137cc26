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

function book.post(self: Self, event: Event): number
    world.send(self.state.inbox, "append", { token = event.args.token })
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
