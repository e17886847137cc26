local allotment = {}

function allotment.water(self: Self, event: Event): { crop: string, waterings: number }
    local name: string = event.args.bed
    local bed = self.state.beds[name]
    bed.is_wet = true
    bed.waterings += 1
    self.state.waterings += 1
    world.after(1500, "_dry", name, { id = name })
    world.emit("watered", { bed = name })
    return { crop = bed.crop, waterings = self.state.waterings }
end

function allotment._dry(self: Self, event: Event)
    local bed = self.state.beds[event.args]
    bed.is_wet = false
    bed.height = math.min(bed.height + 1, 10)
end

return allotment
