local SMITH, GUILD = "forge:smith", "guild:chest"

local function setup()
    sim.spawn(SMITH, { script = "smith", creator = "wren", state = { affiliate = GUILD } })
    sim.spawn(GUILD, { creator = "guild" })
    sim.spawn("ada", { items = { coins = 50 } })
end

local function purchase(kind: string): SimEvent
    return { avatar = "ada", offer = { give = { coins = 20 }, want = { [kind] = 1 } } }
end

local function melt(sword: string)
    sim.send(SMITH, "melt", { avatar = "ada", args = sword, offer = { give = { [sword] = 1 } } })
end

test("sells a new sword each time, and pays the guild", function()
    setup()
    local first, second = sim.send(SMITH, "buy", purchase("wren/sword")), sim.send(SMITH, "buy", purchase("wren/sword"))
    expect_error("insufficient", sim.send, SMITH, "buy", purchase("wren/sword"))
    expect(sim.get("ada").items, { coins = 10, [first] = 1, [second] = 1 })
    expect(sim.get(SMITH).items, { coins = 36 })
    expect(sim.get(GUILD).items, { coins = 4 })
    expect(sim.send(SMITH, "appraise", { avatar = "ada", args = first }), 7)
    melt(first)
    expect(sim.get("ada").properties, { [second] = { made_for = "ada", damage = 7 } })
end)

test("a forger's swords pass for no one else's", function()
    setup()
    sim.spawn("alley:smith", { script = "smith", creator = "mallory", state = { affiliate = SMITH } })
    expect_error("denied", sim.send, "alley:smith", "buy", purchase("wren/sword"))
    local fake = sim.send("alley:smith", "buy", purchase("mallory/sword"))
    expect(sim.send(SMITH, "appraise", { avatar = "ada", args = fake }), nil)
    sim.write(SMITH, { mint = { coins = 3 } })
    expect_error("denied", melt, fake)
    expect(sim.get("ada").items, { coins = 30, [fake] = 1 })
end)

test("two swords keep their properties when they are swapped through a window", function()
    setup()
    sim.spawn("bo", { items = { coins = 20 } })
    sim.spawn("fair:window", { script = "window" })
    local hers = sim.send(SMITH, "buy", purchase("wren/sword"))
    local his = sim.send(SMITH, "buy", { avatar = "bo", offer = { give = { coins = 20 } } })
    local function swap(avatar: string, other: string, sword: string): string
        local offer = { give = { [sword] = 1 }, want = { ["wren/sword"] = 1 }, lasts_ms = 9000 }
        return sim.send("fair:window", "swap", { avatar = avatar, args = other, offer = offer :: any })
    end
    swap("ada", "bo", hers)
    expect(swap("bo", "ada", his), "swapped")
    expect(sim.get("ada").properties, { [his] = { made_for = "bo", damage = 7 } })
    expect(sim.get("bo").properties, { [hers] = { made_for = "ada", damage = 7 } })
end)

for _, party in { SMITH, GUILD, "ada" } do
    for fault, strike in { crashes = sim.crash, ["is cut off"] = sim.cut } do
        for _, ms in { 0, 60, 120 } do
            test(`pays all or none if {party} {fault} {ms} ms into a sale`, function()
                setup()
                sim.slow(party, 100)
                local sale = sim.start(SMITH, "buy", purchase("wren/sword"))
                sim.advance(ms)
                strike(party)
                sim.advance(3000)
                sim.heal()
                local is_sold, sword = pcall(sim.wait, sale)
                local ada: Items = if is_sold then { coins = 30, [sword] = 1 } else { coins = 50 }
                expect(sim.get("ada").items, ada)
                expect(sim.get(SMITH).items.coins, if is_sold then 18 else nil)
                expect(sim.get(SMITH).properties, nil)
                expect(sim.get(GUILD).items.coins, if is_sold then 2 else nil)
            end)
        end
    end
end
