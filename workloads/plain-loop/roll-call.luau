local roll = {}

function roll.call(_self: Self, event: Event): number
    local sum = 0
    for _, id in event.args.ids do
        sum += world.read(id).state.badge
    end
    return sum
end

return roll
