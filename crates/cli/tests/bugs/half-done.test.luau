-- An error says whether its handler had an effect, and such a handler is on its object's list.

local SHOP = [[
local shop = {}
function shop.buy(self, event)
    world.trade({ with = event.avatar, take = { coins = 10 } })
    world.trade({ with = "affiliate", give = { gem = 1 } })
end
function shop.fail(self, event)
    if event.args.late then
        self.state.tries += 1
        world.sleep(1)
    end
    error({ code = event.args.code, message = "no", had_effect = not event.args.late })
end
function shop.ask(self, event)
    local _, failure = pcall(world.call, "fair:shop", "fail", event.args, { key = event.args.key })
    return { code = failure.code, had_effect = failure.had_effect }
end
function shop.relay(self, event)
    local first = event.args.first
    if first == "change" then
        self.state.relayed = true
    elseif first == "send" then
        world.send("fair:shop", "rest")
    elseif first then
        pcall(world.write, first, { add = { n = 1 } })
    end
    world.call("fair:shop", "fail", event.args)
end
function shop.rest() end
return shop
]]

local function open()
    sim.deploy("shop", SHOP)
    sim.spawn("fair:shop", { script = "shop", state = { tries = 0 } })
    sim.spawn("hill:agent", { script = "shop" })
end

local function failure_of(id, name, options)
    local _, failure = pcall(sim.send, id, name, options)
    return { code = failure.code, had_effect = failure.had_effect }
end

local function listed(id)
    local rows = {}
    for _, it in sim.failed(id) do
        table.insert(rows, `{it.kind} {it.source} {it.handler} {it.error.code} {it.had_effect}`)
    end
    return rows
end

test("a buyer who has paid can be told from one who was too poor, and only that buyer is listed", function()
    open()
    sim.spawn("affiliate")
    sim.spawn("rich", { items = { coins = 10 } })
    sim.spawn("poor")
    local function buy(avatar)
        return failure_of("fair:shop", "buy", { avatar = avatar, offer = { give = { coins = 10 } } })
    end
    expect(buy("poor"), { code = "insufficient" })
    expect(buy("rich"), { code = "insufficient", had_effect = true })
    expect(sim.get("fair:shop").items, { coins = 10 })
    expect(listed("fair:shop"), { "event rich buy insufficient true" })
end)

for code, late_code in { denied = "denied", timeout = "timeout", conflict = "conflict", overloaded = "partial" } do
    test(`{code} says had_effect only after an effect, whatever the script claims`, function()
        open()
        expect(failure_of("fair:shop", "fail", { args = { code = code } }), { code = code })
        local late = { args = { code = code, late = true } }
        expect(failure_of("fair:shop", "fail", late), { code = late_code, had_effect = true })
        expect(listed("fair:shop"), { `event  fail {code} true` })
    end)

    test(`a caller that catches {code} learns of the effect, also from a key`, function()
        open()
        expect(sim.send("hill:agent", "ask", { args = { code = code } }), { code = code })
        for _ = 1, 2 do
            local answer = sim.send("hill:agent", "ask", { args = { code = code, late = true, key = "once" } })
            expect(answer, { code = late_code, had_effect = true })
        end
        expect(sim.get("fair:shop").state.tries, 1)
        expect(listed("fair:shop"), { `call hill:agent fail {code} true` })
        expect(listed("hill:agent"), {})
    end)
end

for name, case in
    {
        ["alone"] = {},
        ["after a refused write"] = { first = "fair:nothing" },
        ["after a write"] = { first = "fair:shop", stands = true },
        ["after a change"] = { first = "change", stands = true },
        ["after a send"] = { first = "send", stands = true },
        ["by a callee that had an effect"] = { late = true, stands = true },
    }
do
    test(`a call that is refused {name} says had_effect only if something stands`, function()
        open()
        local args = { code = "overloaded", first = case.first, late = case.late }
        local code = if case.stands then "partial" else "overloaded"
        expect(failure_of("hill:agent", "relay", { args = args }), { code = code, had_effect = case.stands })
        expect(#listed("hill:agent"), if case.stands then 1 else 0)
    end)
end
