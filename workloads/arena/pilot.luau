local FULL_HULL = 100
local BOOST_MS = 1500

local pilot = {}

function pilot.boost(self: Self, event: Event): State
    local engine = self.state.engine
    engine.thrust = vector.normalize(event.args.heading) * engine.power
    self.state.boosts += 1
    world.after(BOOST_MS, "_coast")
    world.emit("boost", { thrust = engine.thrust })
    return { thrust = engine.thrust, count = self.state.boosts }
end

function pilot._coast(self: Self)
    self.state.engine.thrust = nil
end

function pilot.take_hit(self: Self, event: Event): State
    local state = self.state
    local damage: number, armour: number = event.args.damage, state.loadout.armour
    local dealt = math.max(1, math.round(damage - armour))
    state.hits_taken += 1
    state.career.damage += math.min(dealt, state.hull)
    state.hull -= dealt
    local wrecked = (state.hull :: number) <= 0
    if wrecked then
        state.hull = FULL_HULL
        state.career.wrecks += 1
        world.emit("wrecked", { by = event.args.by })
    end
    return { dealt = dealt, hull = state.hull, wrecked = wrecked }
end

function pilot.award(self: Self, event: Event)
    local medals: { [string]: number } = self.state.career.medals
    medals[event.args.medal] = (medals[event.args.medal] or 0) + 1
    self.state.medals_won += 1
end

return pilot
