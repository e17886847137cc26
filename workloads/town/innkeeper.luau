local ranks = require("./ranks")

local innkeeper = {}

function innkeeper.talk(self: Self, event: AvatarEvent): { text: string, choices: { string } }
    local profile = world.read(event.avatar).state.profile
    local topic = self.state.topics[event.args.topic]
    if not topic then
        error({ code = "invalid", message = "I know nothing of that" })
    end
    return { text = string.format(topic.line, ranks.address(profile)), choices = topic.choices }
end

return innkeeper
