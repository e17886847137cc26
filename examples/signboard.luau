-- Shows a crier's latest announcement. After a gap it asks the crier, and stays free while it waits.
local signboard = {}

function signboard._init(self: Self)
    world.listen(self.state.crier, "news", "_hear")
end

function signboard._missed(self: Self, event: Event)
    world.send(event.args.id, "latest", nil, { reply = "_catch_up", context = self.version })
end

function signboard._hear(self: Self, event: Event)
    self.state.text = event.args.data
end

function signboard._catch_up(self: Self, event: Event)
    -- An announcement that has come meanwhile is newer than the reply.
    if not event.args.error and event.args.context == self.version then
        self.state.text = event.args.result
    end
end

return signboard
