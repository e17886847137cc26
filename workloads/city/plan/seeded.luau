--!strict
-- Choices that follow from a seed alone, so that a check can work out again what a script or an avatar was given.

local seeded = {}

local PRIME = 2_147_483_647

-- A number from 1 to `count`. Each `question` of one seed gets an unrelated answer.
function seeded.pick(seed: number, question: number, count: number): number
    local mixed = (seed * 48_271 + question * 69_621 + 1) % PRIME
    mixed = bit32.bxor(mixed, mixed // 8_192) * 48_271 % PRIME
    return bit32.bxor(mixed, mixed // 65_536) * 16_807 % PRIME % count + 1
end

function seeded.of<T>(seed: number, question: number, list: { T }): T
    return list[seeded.pick(seed, question, #list)]
end

seeded.ADJECTIVES = string.split(
    "amber ancient ashen bright bronze carved cobalt copper crimson dusky faded frosty gilded glass hollow humble "
        .. "iron ivory jade lucky lunar misty mossy noble oaken painted pearl quiet royal rusty salted silver solar "
        .. "stormy sturdy tiny twisted velvet wild woven",
    " "
)
seeded.NOUNS = string.split(
    "amulet anchor anvil arrow banner barrel basket bell belt blade boots bottle bow bracelet brooch candle cape "
        .. "chalice charm compass crown dagger drum feather flask flute gloves goblet hammer harp hat helm hood horn "
        .. "kettle kite ladle lantern lens locket mask mirror needle orb pendant pouch quill ring robe rope saddle "
        .. "scarf scroll shield spear staff thimble torch wand whistle",
    " "
)

function seeded.adjective(seed: number, question: number): string
    return seeded.of(seed, question, seeded.ADJECTIVES)
end

function seeded.noun(seed: number, question: number): string
    return seeded.of(seed, question + 5_000, seeded.NOUNS)
end

function seeded.thing(seed: number, question: number): string
    return seeded.adjective(seed, question) .. " " .. seeded.noun(seed, question)
end

return seeded
