-- What a throng of greedy creators deploy. Each object grows in one way, from its start.
local BULK, LETTER = string.rep("x", 60000), string.rep("y", 8000)
local MONTH_MS = 30 * 24 * 3600 * 1000
local pages = world.store("pages")
local throng = {}

function throng._init(self: Self)
    local how = self.state.how
    if how == "trap" then
        world.sleep(MONTH_MS)
    elseif how == "mural" then
        self.state.load = BULK
        world.every(1000, "_paint")
    elseif how == "watch" then
        for _, id in self.state.murals do
            world.watch(id, "_idle")
        end
    elseif how == "post" then
        world.every(200, "_post")
    elseif how == "sleep" then
        for _ = 1, 4 do
            world.send(self.id, "_sleep", BULK)
        end
    elseif how == "keep" then
        for number = 1, 400 do
            world.after(MONTH_MS, "_idle", number)
            pages:set(tostring(number), number)
        end
    end
end

function throng._paint(self: Self)
    self.state.coats = (self.state.coats or 0) + 1
end

function throng._post(self: Self)
    for _ = 1, 40 do
        world.send(self.state.trap, "_idle", LETTER)
    end
end

function throng._sleep()
    local held = buffer.create(200000)
    world.sleep(MONTH_MS)
    return buffer.len(held)
end

function throng._idle() end

return throng
