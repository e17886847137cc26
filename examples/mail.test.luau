local OFFICE = "town:post"

local function collect(avatar)
    return sim.send(OFFICE, "collect", { avatar = avatar })
end

test("delivers each letter once and in order, through a crash", function()
    sim.spawn(OFFICE, { script = "mail" })
    sim.spawn("ada", { items = { apple = 2 } })
    sim.spawn("bo")
    local parcel = { apple = 2 }
    sim.send(OFFICE, "post", { avatar = "ada", args = { to = "bo", text = "one", parcel = parcel }, offer = { give = parcel } })
    sim.send(OFFICE, "post", { avatar = "ada", args = { to = "bo", text = "two" } })
    sim.crash(OFFICE)
    expect(collect("ada"), nil)
    expect(collect("bo"), { from = "ada", text = "one", parcel = parcel })
    expect(collect("bo"), { from = "ada", text = "two" })
    expect(collect("bo"), nil)
    expect(sim.get("bo").items, parcel)
end)
