-- More saved sends fail than one answer lists.
test("every payout that failed can be retried", function()
    sim.deploy("payer", [[return {
        owe = function() for _ = 1, 600 do world.send("bank:treasury", "pay", "ada") end end,
        pay = function(self, event) world.trade({ with = event.args, give = { coins = 1 } }) end,
    }]])
    sim.spawn("arena:judge", { script = "payer" })
    sim.spawn("bank:treasury", { script = "payer" })
    sim.spawn("ada")
    sim.send("arena:judge", "owe")
    sim.send("arena:judge", "owe")
    sim.advance(5000)
    sim.write("bank:treasury", { mint = { coins = 1200 } })
    sim.retry_failed("bank:treasury")
    sim.retry_failed("arena:judge")
    sim.advance(20000)
    expect(sim.get("ada").items, { coins = 1200 })
end)

for _, target in { "bank:treasury", "bank:nothing" } do
    test(`a send to {target} that fails is listed if the sender that wanted its reply has gone`, function()
        sim.deploy("courier", [[return {
            run = function(_, event)
                world.send(event.args, "pay", 5, { reply = "_heard" })
                world.after(0, "_leave")
            end,
            _leave = function() world.destroy() end,
            _heard = function() end,
            pay = function(self, event)
                if not self.state.is_open then error({ code = "conflict", message = "not yet" }) end
                self.state.paid = event.args
            end,
        }]])
        sim.spawn("arena:courier", { script = "courier" })
        sim.spawn("bank:treasury", { script = "courier" })
        sim.send("arena:courier", "run", { args = target })
        sim.advance(5000)
        expect(#sim.failed("arena:courier"), 1)
        sim.spawn("bank:nothing", { script = "courier" })
        sim.write(target, { set = { is_open = true } })
        sim.retry_failed("arena:courier")
        sim.advance(5000)
        expect(sim.get(target).state.paid, 5)
    end)
end

local COURIER = [[return {
    run = function(self, event)
        self.state.is_out = true
        world.send(event.args.to, "pay", 5, { reply = "_heard", context = event.args.way })
        if event.args.way == "holds" then
            world.sleep(500, { hold = true })
            world.destroy()
        elseif event.args.way == "is closing" then
            world.destroy()
            world.write("bank:treasury", { add = { n = 1 } })
            world.write("bank:treasury", { add = { n = 1 } })
        elseif event.args.way == "cancels" then
            world.sleep(500, { hold = true })
            world.cancel("_heard")
            world.destroy()
        end
    end,
    _heard = function(self, event)
        if event.args.context == "is retried" and not self.state.is_back then error({ code = "conflict", message = "not yet" }) end
        if event.args.context == "reads" then world.read("far:book", { fresh = true }) end
        self.state.heard = event.args.error and event.args.error.code
        if event.args.context == "leaves on hearing" then world.destroy() end
        if event.args.context == "keeps a reminder" then world.after(60000, "_heard", event.args) end
    end,
    leave = function() world.destroy() end,
    pay = function() end,
}]]

local function send_courier(way: string, to: string)
    sim.deploy("courier", COURIER)
    for _, id in { "arena:courier", "bank:treasury", "far:book" } do
        sim.spawn(id, { script = "courier" })
    end
    sim.slow("far:book", 300)
    sim.send("arena:courier", "run", { args = { way = way, to = to } })
    sim.advance(100)
    pcall(sim.send, "arena:courier", "leave")
    sim.advance(2000)
    sim.crash("arena:courier")
    sim.spawn("arena:courier", { script = "courier", state = { is_back = true } })
end

for _, way in { "holds", "is closing", "is retried", "reads" } do
    test(`a failure is listed once if its sender {way}, and goes before the reply has run`, function()
        send_courier(way, "bank:nothing")
        expect(#sim.failed("arena:courier"), 1)
        sim.retry_failed("arena:courier")
        sim.advance(3000)
        expect(sim.get("arena:courier").state.heard, "not_found")
        expect(#sim.failed("arena:courier"), 0)
    end)
end

for _, way in { "cancels", "leaves on hearing", "keeps a reminder", "holds" } do
    local to = if way == "holds" then "bank:treasury" else "bank:nothing"
    test(`nothing is listed if one that sends to {to} {way}`, function()
        send_courier(way, to)
        expect(#sim.failed("arena:courier"), 0)
    end)
end

test("a failure is listed if its sender's id has been made again meanwhile", function()
    sim.deploy("courier", COURIER)
    sim.deploy("bank", "return { pay = function() world.sleep(1000) error('no') end }")
    sim.spawn("arena:courier", { script = "courier" })
    sim.spawn("bank:treasury", { script = "bank" })
    sim.send("arena:courier", "run", { args = { to = "bank:treasury" } })
    sim.send("arena:courier", "leave")
    sim.spawn("arena:courier", { script = "courier" })
    sim.advance(3000)
    expect(#sim.failed("arena:courier"), 1)
end)
