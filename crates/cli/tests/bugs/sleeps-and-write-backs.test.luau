-- Three handlers read a value, sleep, and write it back with 1 added. A deploy refuses that, and all count once they hold.

local sleepers = require("./sleepers")

local PAY = "world.trade({ with = event.avatar, take = { coins = 10 } })"

local function case(name, body, total)
    test(name, function()
        sleepers.deploy_holding("tally", string.format([[
            local book = world.store("book")
            local function merge(old, changes)
                local new = table.clone(old)
                for key, value in changes do new[key] = value end
                return new
            end
            return {
                _init = function() book:set("card", { n = 0 }) end,
                add = function(self, event) %s return "ok" end,
                total = function(self) return %s end,
            }
        ]], (string.gsub(body, "PAY", PAY)), total))
        sim.spawn("hall:tally", { script = "tally", state = { n = 0, card = { n = 0 } } })
        local avatars, events, oks = { "ada", "bo", "cy" }, {}, 0
        for _, avatar in avatars do
            sim.spawn(avatar, { items = { coins = 10 } })
        end
        for index, avatar in avatars do
            events[index] = sim.start("hall:tally", "add", { avatar = avatar, offer = { give = { coins = 10 } } })
        end
        for _, event in events do
            oks += if pcall(sim.wait, event) then 1 else 0
        end
        expect({ sim.send("hall:tally", "total"), oks }, { 3, 3 })
    end)
end

case("a ticket's number from store:count", [[
    PAY
    local number = book:count()
    world.sleep(100)
    book:set(tostring(number), event.avatar)
]], "book:count() - 1")

case("a record from store:top, which is empty", [[
    local best = book:top(1)[1]
    world.sleep(100)
    book:set("record", (best and best.value or 0) + 1)
]], 'book:get("record")')

case("a field from world.read of the object itself", [[
    local n = world.read(self.id).state.n
    world.sleep(100)
    self.state.n = n + 1
]], "self.state.n")

case("an old number in a clone of a store's table", [[
    PAY
    local n = book:get("card").n
    world.sleep(100)
    local card = table.clone(book:get("card"))
    card.n = n + 1
    book:set("card", card)
]], 'book:get("card").n')

case("an old number merged into a field's table", [[
    PAY
    local n = self.state.card.n
    world.sleep(100)
    self.state.card = merge(self.state.card, { n = n + 1 })
]], "self.state.card.n")

case("control: a field", [[
    local n = self.state.n
    world.sleep(100)
    self.state.n = n + 1
]], "self.state.n")

case("control: an edit of a store's table", [[
    PAY
    local n = book:get("card").n
    world.sleep(100)
    book:get("card").n = n + 1
]], 'book:get("card").n')

for _, look in { "book:count()", "book:top(1)" } do
    test(`{look} does not keep a handler from setting a key that no one else has changed`, function()
        sim.deploy("book", string.format([[local book = world.store("book")
            return { _init = function() book:set("ada", 1); book:set("bo", 5) end, join = function() book:set("cy", 9) end,
                reset = function(self) print(%s); self.state.n = 1; world.sleep(100, { hold = false }); book:set("ada", 0) end }]], look))
        sim.spawn("hall:book", { script = "book" })
        local reset = sim.start("hall:book", "reset")
        sim.advance(50)
        sim.send("hall:book", "join")
        sim.wait(reset)
    end)
end

test("an addition after a view of the object itself is not refused", function()
    sim.deploy("tally", [[return { add = function(self)
        print(world.read(self.id).state.n); self.state.began = true; world.sleep(100); self.state.n += 1 end }]])
    sim.spawn("hall:tally", { script = "tally", state = { n = 0 } })
    local first, second = sim.start("hall:tally", "add"), sim.start("hall:tally", "add")
    sim.wait(first)
    sim.wait(second)
    expect(sim.get("hall:tally").state.n, 2)
end)

for _, index in { "1", "#self.state.queue" } do
    test(`handlers that join a queue, sleep and take the element at {index} are not refused`, function()
        sim.deploy("queue", string.format([[return { pass = function(self, event)
            table.insert(self.state.queue, event.args); world.sleep(100); table.remove(self.state.queue, %s) end }]], index))
        sim.spawn("hall:queue", { script = "queue", state = { queue = { "first" } } })
        local pending = {}
        for at = 1, 3 do
            pending[at] = sim.start("hall:queue", "pass", { args = at })
        end
        for _, one in pending do
            sim.wait(one)
        end
        expect(#sim.get("hall:queue").state.queue, 1)
    end)
end
