-- A quest checks its reward and calls a bank, which pays and calls back to record that. Five avatars ask at once.

local BANK = [[
local bank = {}
function bank.pay(self, event)
    world.trade({ with = event.args, give = { coins = 100 } })
    world.call(event.from, "paid", event.args)
end
return bank
]]

local QUEST = [[
local quest = {}
function quest.claim(self, event)
    %s
    if self.state.winner then
        return "gone"
    end
    world.call("vault:bank", "pay", event.avatar)
    %s
    return "paid"
end
function quest.paid(self, event)
    self.state.winner = event.args
end
return quest
]]

local function paid_out(before, after)
    sim.deploy("bank", BANK)
    sim.deploy("quest", string.format(QUEST, before, after))
    sim.spawn("vault:bank", { script = "bank", items = { coins = 1000 } })
    sim.spawn("hill:quest", { script = "quest" })
    local avatars, claims = { "ada", "bo", "cy", "di", "ed" }, {}
    for _, avatar in avatars do
        sim.spawn(avatar)
    end
    for _, avatar in avatars do
        table.insert(claims, sim.start("hill:quest", "claim", { avatar = avatar }))
    end
    for _, claim in claims do
        print(pcall(sim.wait, claim))
    end
    return 1000 - sim.get("vault:bank").items.coins
end

test("the reward is paid once", function()
    expect(paid_out("", ""), 100)
end)

test("the reward is paid once if the handler counts visits after the call", function()
    expect(paid_out("", "self.state.visits = (self.state.visits or 0) + 1"), 100)
end)

test("control: with a lock", function()
    expect(paid_out('world.lock("reward")', ""), 100)
end)
