local captions = {}

function captions.name(profile: { clan: string?, callsign: string }): string
    return if profile.clan then `[{string.upper(profile.clan)}] {profile.callsign}` else profile.callsign
end

function captions.time(ms: number): string
    return string.format("%d:%02d.%03d", ms // 60_000, ms // 1000 % 60, ms % 1000)
end

-- Adds to a list that keeps only its newest entries.
function captions.push(feed: { any }, entry: any, most: number)
    table.insert(feed, entry)
    if #feed > most then
        table.remove(feed, 1)
    end
end

return captions
