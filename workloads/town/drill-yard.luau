local yard = {}

function yard.drill(self: Self, event: AvatarEvent): string
    local pupil = world.call(event.avatar, "practise", { skill = event.args.skill, hours = 1 })
    self.state.drills += 1
    return `{pupil.name} has practised {event.args.skill}`
end

return yard
