local RUDE = { blast = true, drat = true, knave = true }
local LONGEST = 120

local speech = {}

function speech.clean(text: string): string
    local words = string.split(string.sub(text, 1, LONGEST), " ")
    for at, word in words do
        if (RUDE :: any)[string.lower(word)] then
            words[at] = string.rep("*", #word)
        end
    end
    return table.concat(words, " ")
end

return speech
