local flower = {}

local FULL_HEIGHT = 10

function flower._init(self: Self)
    world.every(1000, "_grow")
end

function flower._grow(self: Self)
    self.state.height += 1
    if self.state.height >= FULL_HEIGHT then
        world.cancel("_grow")
        world.send(self.state.garden, "bloomed")
    end
end

function flower.pick(self: Self, event: Event): number
    if event.from ~= self.state.garden then
        error({ code = "denied", message = "only its garden may pick a flower" })
    end
    world.destroy()
    return self.state.height
end

return flower
