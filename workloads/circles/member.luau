local member = {}

function member.finish_quest(self: Self): number
    self.state.quests += 1
    self.state.last_credit = world.call(self.state.hall, "credit")
    return self.state.last_credit
end

function member.answer(self: Self): boolean
    return self.state.quests >= 0
end

return member
