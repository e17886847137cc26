-- A locker in its second version, which can be shared.
local locker = { state_version = 2 }

-- Version 1 kept one owner. Version 2 keeps a set of them.
function locker._upgrade(self: Self, event: Event)
    if event.args.from < 2 then
        self.state.owners = { [self.state.owner] = true }
        self.state.owner = nil
    end
end

function locker.share(self: Self, event: AvatarEvent): boolean
    if not self.state.owners[event.avatar] then
        return false
    end
    self.state.owners[event.args] = true
    return true
end

return locker
