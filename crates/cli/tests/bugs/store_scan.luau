local scan, players = {}, world.store("players")
function scan.put(_self, event)
    local stats = {}
    for k = 1, 60 do
        stats["f" .. k] = k
    end
    players:set(`p{event.args}`, { stats = stats })
end
function scan.sum()
    local sum = 0
    for i = 1, 1500 do
        sum += players:get(`p{i}`).stats.f1
    end
    return sum
end
function scan.sum_pages()
    local sum, page = 0, players:page()
    while #page > 0 do
        for _, entry in page do
            sum += entry.value.stats.f1
        end
        page = players:page({ after = page[#page].key })
    end
    return sum
end
function scan.raise_some()
    local chosen = {}
    for i = 1, 1500 do
        local stats = players:get(`p{i}`).stats
        if stats.f1 == 1 and i % 100 == 0 then
            stats.f1 += 1
            table.insert(chosen, stats)
        end
    end
    world.sleep(1, { hold = true })
    for _, stats in chosen do
        stats.f1 += 1
    end
end
return scan
