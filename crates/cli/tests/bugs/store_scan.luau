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
return scan
