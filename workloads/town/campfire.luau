local speech = require("./speech")

local KEPT_LINES = 6

local campfire = {}

function campfire.say(self: Self, event: AvatarEvent): string
    local speaker = world.read(event.avatar).state.profile
    local line = `[{speaker.guild}] {speaker.name}: {speech.clean(event.args.text)}`
    table.insert(self.state.recent, line)
    if #self.state.recent > KEPT_LINES then
        table.remove(self.state.recent, 1)
    end
    self.state.said += 1
    world.emit("chat", { from = event.avatar, line = line })
    return line
end

return campfire
