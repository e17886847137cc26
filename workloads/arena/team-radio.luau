local captions = require("./captions")

local MUTED: { [string]: boolean } = { noob = true, trash = true }

local radio = {}

local function clean(text: string): string
    local cleaned = string.gsub(text, "%a+", function(word: string): string
        return if MUTED[string.lower(word)] then string.rep("*", #word) else word
    end)
    return string.match(cleaned, "^%s*(.-)%s*$") or ""
end

local function run_command(text: string): string
    local words = string.split(text, " ")
    assert(words[1] == "/rally", "unknown command")
    local gate = assert(tonumber(words[2]), "not a number")
    return `Rally at gate {gate}`
end

function radio.say(self: Self, event: AvatarEvent): State
    local profile = world.read(event.avatar).state.profile
    local text = clean(event.args.text)
    self.state.transmissions += 1
    if string.sub(text, 1, 1) == "/" then
        local understood, order = pcall(run_command, text)
        if not understood then
            return { count = self.state.transmissions, line = "Usage: /rally GATE" }
        end
        text = order
    end
    local line = `{captions.name(profile)}: {text}`
    captions.push(self.state.channels[profile.team], line, 8)
    world.emit("radio", { team = profile.team, line = line })
    return { count = self.state.transmissions, line = line }
end

return radio
