local citizen = {}

function citizen.practise(self: Self, event: Event): { name: string, hours: number }
    local skills = self.state.skills
    skills[event.args.skill] += event.args.hours
    self.state.lessons += 1
    return { name = self.state.profile.name, hours = skills[event.args.skill] }
end

return citizen
