local TITLES = { "Stranger", "Lodger", "Burgher", "Alderman", "Mayor" }

local ranks = {}

function ranks.level(xp: number): number
    return math.floor(math.sqrt(xp / 100)) + 1
end

function ranks.address(profile: { name: string, xp: number }): string
    return `{TITLES[math.min(ranks.level(profile.xp) // 2 + 1, #TITLES)]} {profile.name}`
end

return ranks
