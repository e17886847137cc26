-- Handlers that wait for each other, or for buyers, and must get no `conflict`.

local TWIN = [[return {
    strike = function(self)
        self.state.dealt += 1
        world.call(self.state.twin, "hit")
    end,
    hit = function(self)
        world.read(self.state.twin)
        self.state.health -= 1
    end,
}]]

test("twins may call each other's leaf, which reads its caller by a stored id", function()
    sim.deploy("twin", TWIN)
    sim.spawn("one:twin", { script = "twin", state = { twin = "two:twin", dealt = 0, health = 0 } })
    sim.spawn("two:twin", { script = "twin", state = { twin = "one:twin", dealt = 0, health = 0 } })
    for _ = 1, 20 do
        local strikes = {}
        for _, twin in { "one:twin", "two:twin", "one:twin", "two:twin" } do
            table.insert(strikes, sim.start(twin, "strike"))
        end
        for _, strike in strikes do
            sim.wait(strike)
        end
    end
end)

local PIGGY = [[return {
    save = function(self, event)
        world.trade({ with = event.avatar, take = { coins = 2 } })
        self.state.saved += 2
    end,
    smash = function(self)
        if self.state.saved > 0 then
            world.trade({ with = "far:desk", give = { coins = self.state.saved } })
        end
        self.state.saved = 0
        world.call("far:desk", "quote")
        world.destroy()
    end,
}]]

test("a holder destroys its object while buyers' trades are being agreed", function()
    sim.deploy("desk", "return { quote = function() return 5 end }")
    sim.deploy("piggy", PIGGY)
    sim.spawn("far:desk", { script = "desk" })
    for _, avatar in { "ada", "bo", "cy", "di" } do
        sim.spawn(avatar, { items = { coins = 1000 } })
    end
    for round = 1, 40 do
        local piggy = `home:piggy{round}`
        sim.spawn(piggy, { script = "piggy", state = { saved = 0 } })
        local function save(avatars: { string })
            for _, avatar in avatars do
                sim.start(piggy, "save", { avatar = avatar, offer = { give = { coins = 2 } } })
            end
        end
        save({ "ada", "bo" })
        sim.advance(round % 5)
        save({ "ada", "bo", "cy" })
        local smash = sim.start(piggy, "smash")
        save({ "di", "ada" })
        sim.wait(smash)
    end
end)
