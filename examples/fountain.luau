local fountain = {}

local COOLDOWN_MS = 10000

local resting = world.store("resting")

function fountain.drink(_self: Self, event: AvatarEvent): string
    if resting:get(event.avatar) then
        return "not thirsty"
    end
    resting:set(event.avatar, true)
    world.after(COOLDOWN_MS, "_thirst", event.avatar)
    return "refreshed"
end

function fountain._thirst(_self: Self, event: Event)
    resting:set(event.args, nil)
end

return fountain
