-- Pairs players of like skill, and tells each of them the match's object. A store keeps the queue in order of skill.
local matchmaker = {}
local queue = world.store("queue")
local GATHER_MS = 200

function matchmaker.join(self: Self, event: AvatarEvent)
    if type(event.args) ~= "number" then
        error({ code = "invalid", message = "give the player's skill as a number" })
    end
    queue:set(event.avatar, event.args)
    if not self.state.is_gathering then
        self.state.is_gathering = true
        world.after(GATHER_MS, "_pair")
    end
end

function matchmaker._pair(self: Self)
    local best = queue:top(40)
    for second = 2, #best, 2 do
        local players = { best[second - 1].key, best[second].key }
        self.state.matches = (self.state.matches or 0) + 1
        local match = world.spawn({ name = `match-{self.state.matches}`, state = { players = players } })
        for _, player in players do
            queue:set(player, nil)
            world.emit("matched", match, { to = player })
        end
    end
    self.state.is_gathering = queue:count() > 1
    if self.state.is_gathering then
        world.after(0, "_pair")
    end
end

return matchmaker
