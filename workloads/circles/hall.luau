local hall = {}

function hall.call_roll(self: Self): number
    local present = 0
    for _, member in self.state.members do
        if world.call(member, "answer") then
            present += 1
        end
    end
    self.state.rolls += 1
    return present
end

function hall.credit(self: Self): number
    self.state.credits += 1
    return self.state.credits
end

return hall
