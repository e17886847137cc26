type Blip = { id: string, distance: number, is_foe: boolean, tick: number }

local minimap = {}

-- Lists the other cars, nearest first.
function minimap.sweep(_self: Self, event: AvatarEvent): State
    local me = world.read(event.avatar).state
    local blips: { Blip } = {}
    for _, view in world.read_all(event.args.others) do
        local other = view.state
        table.insert(blips, {
            id = view.id,
            distance = vector.magnitude(other.car.position - me.car.position),
            is_foe = other.profile.team ~= me.profile.team,
            tick = other.car.tick,
        })
    end
    table.sort(blips, function(a: Blip, b: Blip): boolean
        return a.distance < b.distance
    end)
    return { tick = me.car.tick, blips = blips }
end

return minimap
