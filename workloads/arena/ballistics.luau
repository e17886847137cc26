export type Weapon = { label: string, damage: number, range: number }

local ballistics = {}

local WEAPONS: { [string]: Weapon } = {
    chaingun = { label = "Chain Gun", damage = 18, range = 120 },
    railgun = { label = "Rail Gun", damage = 55, range = 400 },
    flamer = { label = "Flamer", damage = 70, range = 40 },
}

function ballistics.weapon(kind: string): Weapon
    return WEAPONS[kind] or error({ code = "invalid", message = `no weapon is called {kind}` })
end

-- Each level adds a tenth. Beyond the weapon's range, damage falls with distance.
function ballistics.damage(gun: { kind: string, level: number }, distance: number): number
    local weapon = ballistics.weapon(gun.kind)
    local falloff = math.clamp(weapon.range / math.max(distance, 1), 0.2, 1)
    return weapon.damage * (1 + gun.level / 10) * falloff
end

return ballistics
