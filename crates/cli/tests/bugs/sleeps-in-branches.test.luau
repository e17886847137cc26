-- A value that crosses a wait in a branch of `world.all` could be written back over a sibling's change, or a rival's.

local function refusal(body: string): string
    local source = `local cards = world.store("cards")\nreturn \{ run = function(self)\n{body}\nend }`
    return expect_error("invalid", sim.deploy, "bank", source).message
end

for name, body in {
    ["two branches add to a table in the state"] = [[world.all({
        function() local n = self.state.card.n; world.sleep(20); self.state.card.n = n + 1 end,
        function() world.sleep(10); self.state.card = { n = self.state.card.n + 1 } end })]],
    ["two branches add to a table in a store"] = [[world.all({
        function() local n = cards:get("ada").n; world.sleep(20); cards:get("ada").n = n + 1 end,
        function() world.sleep(10); cards:set("ada", { n = cards:get("ada").n + 1 }) end })]],
    ["one world.all reads a card, and the next writes it"] = [[
        local n = world.all({ function()
            local card = cards:get("bo")
            return if card then card.n else 0
        end, function() return world.read("b:hall") end })[1]
        world.sleep(100)
        world.all({ function()
            local card = cards:get("bo")
            if card then card.n = n + 1 else cards:set("bo", { n = n + 1 }) end
        end, function() return world.read("b:hall") end })]],
    ["an inner branch sleeps, and its sibling looks"] = [[world.all({ function()
        local n = self.state.n
        world.all({
            function() world.sleep(100); self.state.n = n + 1 end,
            function() world.sleep(70); print(self.state.n) end })
    end, function() end })]],
} do
    test(`a deploy refuses it if {name}`, function()
        assert(string.find(refusal(body), "before the sleep on line"))
    end)
end

for name, place in { field = "self.state.n", table = "self.state.card.n", key = 'cards:get("ada").n' } do
    local TRADE = 'world.trade({ with = "b:hall", give = { coins = 1 } })'
    local function beside_a_sibling(branch: string): string
        return `world.all(\{ function() {branch} end, function() {place} += 1 end })`
    end

    test(`a deploy refuses a branch that trades between its read and its write of a {name}`, function()
        local message = refusal(beside_a_sibling(`local n = {place}; {TRADE}; {place} = n + 1`))
        assert(string.find(message, "another branch of world.all"), message)
    end)

    for _, before in { "", 'world.call("b:hall", "agree")' } do
        test(`both additions to a {name} count if the branch trades first, after "{before}"`, function()
            sim.deploy("bank", string.format([[local cards = world.store("cards")
                return { agree = function() end, _init = function() cards:set("ada", { n = 0 }) end, run = function(self)
                    %s
                    %s
                    return %s
                end }]], before, beside_a_sibling(`{TRADE}; local n = {place}; {place} = n + 1`), place))
            sim.spawn("b:hall", { script = "bank" })
            sim.spawn("a:bank", { script = "bank", state = { n = 0, card = { n = 0 } }, items = { coins = 5 } })
            expect({ sim.send("a:bank", "run"), sim.get("b:hall").items }, { 2, { coins = 1 } })
        end)
    end
end
