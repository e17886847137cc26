-- Races in many styles. Each must end as some order of whole handlers would.

local BANK = [[
local bank = {}
function bank.quick(self) self.state.calls += 1 end
function bank.pay(self, event)
    self.state.calls += 1
    self.state.tickets[`t{event.args}`] = true
    world.call(event.from, "record")
end
function bank.ask_then_pay(self, event)
    if world.call(event.from, "taken") == 0 then
        self.state.calls += 1
        world.call(event.from, "record")
    end
end
function bank.pay_by_write(self, event)
    self.state.calls += 1
    world.write(event.from, { add = { n = 1 } })
end
function bank.seat(self, event)
    self.state.calls += 1
    return world.call(event.from, "chair")
end
return bank
]]

local SHOP = [[
local keys = world.store("keys")
local shop = {}
local function ask(name, args) return world.call("far:bank", name, args, { timeout_ms = 20000 }) end
function shop.record(self) self.state.n += 1 end
function shop.taken(self) return self.state.n end
function shop.chair(self) return self.state.chair end
function shop.set(self, event) self.state.n = event.args end
function shop.run(self, event) %s end
%s
return shop
]]

local function setup(body, more)
    sim.deploy("bank", BANK)
    sim.deploy("shop", string.format(SHOP, body, more or ""))
    sim.spawn("far:bank", { script = "bank", state = { calls = -1, tickets = {} } })
    sim.spawn("near:shop", { script = "shop", state = { n = 0, m = 0, list = { n = 0 } } })
    sim.send("far:bank", "quick")
    sim.slow("far:bank", 40)
end

local function crowd(count)
    local pending = {}
    for index = 1, count do
        pending[index] = sim.start("near:shop", "run", { avatar = `guest-{index}`, args = index })
    end
    return pending
end

local function finish(pending)
    local answers = {}
    for index, one in pending do
        local ok, answer = pcall(sim.wait, one)
        answers[index] = if ok then answer or true else answer.code
    end
    return answers
end

local function calls()
    return sim.get("far:bank").state.calls
end

for name, body in {
    ["both check and record are calls back"] = 'ask("ask_then_pay")',
    ["the record is the callee's plain write"] = 'if self.state.n == 0 then ask("pay_by_write") end',
    ["an alias of the state"] = 'local s = self.state; if s.n == 0 then ask("quick"); s.n = 1 end',
    ["the state inside a table"] = 'local t = { self.state }; if t[1].n == 0 then ask("quick"); t[1].n = 1 end',
    ["the state by an or"] = 'local s = event.none or self.state; if s.n == 0 then ask("quick"); s.n = 1 end',
    ["the state by a branch"] = 'local s = {}; if event then s = self.state end; if self.state.n == 0 then ask("quick"); s.n = 1 end',
    ["a computed field"] = 'if self.state.n == 0 then ask("quick"); self.state[string.char(110)] = 1 end',
    ["a table in a field"] = 'if self.state.list.n == 0 then ask("quick"); self.state.list.n = 1 end',
    ["rawset"] = 'if self.state.list.n == 0 then ask("quick"); rawset(self.state.list, "n", 1) end',
    ["a live table of a store"] = 'local t = keys:get("card"); if t.n == 0 then ask("quick"); t.n = 1 end',
    ["the event is changed"] = 'event.args = "a"; if not keys:get(event.args) then ask("quick"); keys:set("a", 1) end',
    ["a write to its own id"] = 'if self.state.n == 0 then world.write("near:shop", { add = { n = 1 } }); ask("quick") end',
    ["a key in the call"] = 'if self.state.n == 0 then world.call("far:bank", "pay", 1, { key = event.avatar }) end',
    ["a call first"] = 'world.call("far:bank", "seat"); if self.state.n == 0 then ask("quick"); self.state.n = 1 end',
    ["a lock of its own first"] = 'world.lock(event.avatar); if self.state.n == 0 then ask("pay", 1) end',
    ["a loop"] = 'for i = 1, 2 do if i == 2 then self.state.n = 1 elseif self.state.n == 0 then ask("quick") else return end end',
    ["a gsub"] = 'if self.state.n == 0 then ask("quick"); string.gsub("a", "a", function() self.state.n = 1 end) end',
} do
    test(`one winner: {name}`, function()
        setup(body, 'function shop._init() keys:set("card", { n = 0 }) end')
        expect(finish(crowd(5)), table.create(5, true))
        expect(calls(), if name == "a call first" then 6 else 1)
    end)
end

test("a call back sees its own caller's change", function()
    setup('self.state.chair = event.args; return ask("seat")')
    expect(finish(crowd(5)), { 1, 2, 3, 4, 5 })
end)

test("keys that are first used after an effect make no circle", function()
    setup([[keys:set(`k{event.args % 2}`, 1); ask("quick"); keys:set(`k{(event.args + 1) % 2}`, 2)]])
    expect(finish(crowd(6)), table.create(6, true))
end)

test("two handlers that each read what the other will change make no circle", function()
    setup([[if event.args % 2 == 0 then local n = self.state.n; ask("quick"); self.state.m = n + 1
        else local m = self.state.m; ask("quick"); self.state.n = m + 1 end]])
    expect(finish(crowd(6)), table.create(6, true))
end)

test("a handler that starts again keeps its place before its avatar's next event", function()
    setup('local n = self.state.n; ask("pay", n); return n')
    local first = sim.start("near:shop", "run", { avatar = "ada" })
    local second = sim.start("near:shop", "set", { avatar = "ada", args = 50 })
    local other = sim.start("near:shop", "run", { avatar = "bo" })
    expect(finish({ first, second, other })[1] < 50, true)
end)

for name, body in {
    ["a toll that calls through a helper"] = 'local fee = self.state.n; ask("quick"); self.state.m += fee',
    ["a relay"] = 'pcall(world.call, "far:bank", "quick")',
    ["a count, a write and a return"] = 'self.state.n += 1; return world.write("far:bank", { add = { calls = 1 } }) > 0',
    ["a key for each avatar"] = 'if not keys:get(event.avatar) then ask("quick"); keys:set(event.avatar, true) end',
} do
    test(`side by side: {name}`, function()
        setup(body)
        local began = sim.now()
        expect(finish(crowd(30)), table.create(30, true))
        expect({ calls(), sim.now() - began < 500 }, { 30, true })
    end)
end

for _, victim in { "near:shop", "far:bank" } do
    for ms = 0, 200, 8 do
        test(`tickets that a call back counts are each paid once, if {victim} crashes at {ms} ms`, function()
            setup('ask("pay", self.state.n)')
            local pending = crowd(4)
            sim.advance(ms)
            sim.crash(victim)
            local answers, served, tickets = finish(pending), 0, 0
            sim.advance(5000)
            for _, answer in answers do
                served += if answer == true then 1 else 0
            end
            for _ in sim.get("far:bank").state.tickets do
                tickets += 1
            end
            expect({ served, tickets, calls(), sim.get("near:shop").state.n }, { 4, 4, 4, 4 })
        end)
    end
end

test("objects that give to each other make no gold, and all end", function()
    sim.deploy("purse", [[return {
        give = function(self, event)
            self.state.gold -= 10
            if not pcall(world.call, event.args, "receive") then self.state.gold += 10 end
        end,
        receive = function(self) self.state.gold += 10 end }]])
    local ids, pending = { "a:purse", "b:purse", "c:purse" }, {}
    for _, id in ids do
        sim.spawn(id, { script = "purse", state = { gold = 100 } })
        sim.slow(id, 20)
    end
    for index, id in ids do
        pending[index] = sim.start(id, "give", { args = ids[index % 3 + 1] })
    end
    expect(finish(pending), { true, true, true })
    sim.advance(40000)
    expect(sim.get(ids[1]).state.gold + sim.get(ids[2]).state.gold + sim.get(ids[3]).state.gold, 300)
end)

test("an invitation that is accepted during a sleep is not refused", function()
    setup([[if self.state.n ~= 0 then return "busy" end
        self.state.n = 1
        world.sleep(200)
        if self.state.n == 2 then self.state.n = 3 else self.state.n = 0 end]])
    local pending = crowd(1)
    sim.advance(100)
    sim.send("near:shop", "set", { args = 2 })
    expect({ finish(pending), sim.get("near:shop").state.n }, { { true }, 3 })
end)

for _, pairs_of_gifts in { 1, 3 } do
    test(`two objects that pay, call each other and return both succeed, {pairs_of_gifts} at once`, function()
        sim.deploy("purse", [[return {
            give = function(self, event)
                self.state.gold -= 10
                self.state.gifts[event.args] = true
                world.call(event.args, "receive")
                return "given"
            end,
            receive = function(self) self.state.gold += 10 end }]])
        local ids, pending = { "a:purse", "b:purse" }, {}
        for _, id in ids do
            sim.spawn(id, { script = "purse", state = { gold = 90, gifts = {} } })
            sim.send(id, "receive")
        end
        sim.slow(ids[1], 40)
        for index = 1, 2 * pairs_of_gifts do
            pending[index] = sim.start(ids[index % 2 + 1], "give", { args = ids[(index + 1) % 2 + 1] })
        end
        expect(finish(pending), table.create(2 * pairs_of_gifts, "given"))
        expect({ sim.get(ids[1]).state.gold, sim.get(ids[2]).state.gold }, { 100, 100 })
    end)
end

test("a use of the object that hides in a userdata keeps its caller holding", function()
    sim.deploy("purse", [[return {
        give = function(self, event)
            local gold, proxy = self.state.gold, newproxy(true)
            getmetatable(proxy).__namecall = function() self.state.seen = self.state.gold - gold end
            world.call(event.args, "receive")
            proxy:look()
        end,
        receive = function(self) self.state.gold += 10 end }]])
    local ids = { "a:purse", "b:purse" }
    for _, id in ids do
        sim.spawn(id, { script = "purse", state = { gold = 90, seen = 0 } })
        sim.send(id, "receive")
    end
    sim.slow(ids[1], 40)
    local answers = finish({ sim.start(ids[1], "give", { args = ids[2] }), sim.start(ids[2], "give", { args = ids[1] }) })
    expect(table.find(answers, "conflict"), nil)
    for _, id in ids do
        expect(sim.get(id).state, { gold = 110, seen = 0 })
    end
end)

test("a child's _init calls the parent that is calling it", function()
    sim.deploy("child", 'return { _init = function(self) world.call(self.state.parent, "register") end, hello = function() end }')
    sim.deploy("parent", [[return {
        make = function(self)
            self.state.made += 1
            world.call(world.spawn({ name = "kid", script = "child", state = { parent = self.id } }), "hello")
        end,
        register = function(self) self.state.made += 1 end }]])
    sim.spawn("home:parent", { script = "parent", state = { made = 0 } })
    sim.send("home:parent", "make")
end)
