-- A post with a sensor and a till. Its trail lists the sensor's reports in the order in which they ran.
local post = {}

function post._init(self: Self)
    self.state.trail = {}
    world.sense("_seen", vector.zero, 5)
end

function post._seen(self: Self, event: Event)
    -- Some reports pause or fail with the other region's owner, and later ones must not pass them.
    if self.state.other and #event.args.left > 1 then
        world.read(self.state.other, { fresh = true })
    end
    table.insert(self.state.trail, event.args)
end

function post.look(_self: Self): any
    local found, age_ms = world.near(vector.zero, 50)
    local ids = {}
    for index, avatar in found do
        ids[index] = `{avatar.id}@{avatar.position.x}`
    end
    return { ids = ids, age_ms = age_ms }
end

function post.charge(self: Self, event: AvatarEvent)
    if event.args.ms > 0 then
        self.state.naps = (self.state.naps or 0) + 1
        world.sleep(event.args.ms, { hold = false })
    end
    world.trade({ with = event.avatar, take = { [event.args.item] = 1 } })
end

function post.pledge(_self: Self, event: AvatarEvent)
    world.after(event.args.ms, "_collect", { avatar = event.avatar, item = event.args.item })
end

function post._collect(_self: Self, event: Event)
    pcall(function()
        world.trade({ with = event.args.avatar, take = { [event.args.item] = 1 } })
    end)
end

return post
