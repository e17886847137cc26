-- Lists the requests that it has applied, in order. The final list shows a lost, doubled or misplaced one.
local book = {}

local function append(self: any, token: number)
    table.insert(self.state.lines, token)
    world.emit("line", token)
    return #self.state.lines
end

function book.append(self: any, event: any)
    return append(self, event.args.token)
end

-- Refuses at times, having changed nothing. A late copy of a refused request must not be applied.
function book.picky(self: any, event: any)
    if #self.state.lines % 2 == 1 then
        return "declined"
    end
    return append(self, event.args.token)
end

function book.post(self: any, event: any)
    world.send(self.state.inbox, "append", { token = event.args.token })
    return append(self, event.args.token)
end

-- Does one of everything and then fails, so none of it may show.
function book.spoil(self: any, event: any)
    append(self, event.args.token)
    world.send(self.state.inbox, "append", { token = event.args.token })
    world.after(10, "append", { token = event.args.token })
    error("spoiled")
end

return book
