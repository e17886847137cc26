local garden = {}

function garden.plant(self: Self, event: Event): string
    local flower = world.spawn({ name = event.args, script = "flower", state = { garden = self.id, height = 0 } })
    table.insert(self.state.flowers, flower)
    return flower
end

function garden.prune(self: Self, event: Event)
    local view = world.read(event.args, { fresh = true })
    world.write(view.id, { set = { height = view.state.height // 2 }, if_version = view.version })
end

function garden.harvest(self: Self): { number }
    local picks = {}
    for index, flower in self.state.flowers do
        picks[index] = function()
            return world.call(flower, "pick")
        end
    end
    self.state.flowers = {}
    return world.all(picks)
end

function garden.bloomed(self: Self, event: Event)
    world.emit("bloom", event.from)
end

return garden
