local ballistics = require("./ballistics")
local captions = require("./captions")

local referee = {}

function referee.hit(self: Self, event: AvatarEvent): State
    local shooter = world.read(event.avatar).state
    local victim = world.read(event.args.victim).state
    local distance = vector.magnitude(victim.car.position - shooter.car.position)
    local damage = ballistics.damage(shooter.loadout.gun, distance)
    local outcome = world.call(event.args.victim, "take_hit", { damage = damage, by = event.avatar })
    local line: string? = nil
    if outcome.wrecked then
        line = `{captions.name(shooter.profile)} wrecked {captions.name(victim.profile)}`
        captions.push(self.state.feed, line, 6)
        world.emit("feed", line)
    end
    return { outcome = outcome, line = line, tick = shooter.car.tick, victim_tick = victim.car.tick }
end

return referee
