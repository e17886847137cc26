-- 60 buyers come to a stall, 10 ms apart and 40 ms away. It reads a board that changes as often.
-- They go side by side unless each run must ask anew. Then they take the gate, and none gets a timeout.

local BOARD = 'local board = world.read("near:board").state'
local COUNT = 'world.count(event.avatar, "coins", { fresh = true })'
local function pay(price: string): string
    return `world.trade(\{ with = event.avatar, take = \{ coins = {price} } })`
end

local function begin(code: string, has_near_buyers: boolean?, others: string?)
    sim.deploy("stall", `return \{ {others or ""} buy = function(self, event) {code}; world.emit("done", world.now()) end }`)
    sim.spawn("near:board", { state = { price = 1, tick = 0 } })
    sim.spawn("near:stall", { script = "stall", state = { visits = 0, left = 100 } })
    local function buyer(number: number): string
        return `{if has_near_buyers and number % 4 == 0 then "near" else "sea"}:buyer{number}`
    end
    for number = 1, 60 do
        sim.spawn(buyer(number), { items = { coins = 100 } })
    end
    sim.slow("sea:buyer1", 40)
    local pending = {}
    for number = 1, 60 do
        sim.write("near:board", { add = { tick = 1 } })
        pending[number] = sim.start("near:stall", "buy", { avatar = buyer(number), offer = { give = { coins = 100 } } })
        sim.advance(10)
    end
    return pending
end

local function rush(code: string, has_near_buyers: boolean?, others: string?)
    begin(code, has_near_buyers, others)
    sim.advance(500)
    local served = #sim.emits("near:stall")
    assert(served == 60, `only {served} were served`)
end

-- One at a time, each buyer takes three round trips at most.
local function queue(code: string, has_near_buyers: boolean?, others: string?)
    local began = nil
    for _, purchase in begin(code, has_near_buyers, others) do
        began = began or sim.now()
        sim.wait(purchase)
    end
    assert(sim.now() - began < 60 * 3 * 45, `it took {sim.now() - began} ms`)
    expect(#sim.emits("near:stall"), 60)
end

for name, code in
    {
        ["a fixed price"] = `{BOARD}; {COUNT}; {pay("board.price")}`,
        ["a price that follows the board"] = `{BOARD}; {pay("1 + board.tick % 7")}`,
        ["a count of visits"] = `{BOARD}; world.read(event.avatar, \{ fresh = true }); self.state.visits += 1`,
        ["a stock, with the fresh read first"] = `{COUNT}; {BOARD}; assert(self.state.left > 0); {pay("board.price")}; self.state.left -= 1`,
    }
do
    test(`buyers go side by side at {name}`, function()
        rush(code)
    end)
end

local STOCK = "assert(self.state.left > 0); %s; self.state.left -= 1"

test("and at a stock, with the board first", function()
    rush(`{BOARD}; {COUNT}; {STOCK:format(pay("board.price"))}`)
end)

test("and at a stock whose price follows the board", function()
    rush(`{BOARD}; {COUNT}; {STOCK:format(pay("1 + board.tick % 7"))}`)
end)

for name, code in
    {
        ["a check of the time"] = `assert(world.now() > 0); {pay("1")}`,
        ["a fresh count and the time"] = `{COUNT}; assert(world.now() > 0); {pay("1")}`,
        ["a fresh count and the board"] = `{COUNT}; {BOARD}; {pay("board.price")}`,
    }
do
    test(`and at {name}, with near and far buyers`, function()
        rush(`{code}; self.state.visits += 1`, true)
    end)
end

test("and with a record of the last buyer", function()
    rush(`{BOARD}; {COUNT}; {pay("board.price")}; self.state.last = event.avatar`)
end)

for name, code in
    {
        ["the board and a fresh count"] = `{BOARD}; {COUNT}; {pay("board.price")}`,
        ["a price that follows the board"] = `{BOARD}; {COUNT}; {pay("1 + board.tick % 7")}`,
        ["the time and a fresh count"] = `assert(world.now() > 0); {COUNT}; {pay("1")}; self.state.at = world.now()`,
        ["a price that follows the time"] = pay("1 + world.now() % 97"),
    }
do
    test(`near and far buyers are all served in turn at {name}`, function()
        queue(`{code}; self.state.visits += 1`, true)
        expect(sim.get("near:stall").state.visits, 60)
    end)
end

test("buyers are all served in turn at a stock, with the time first", function()
    queue(`local at = world.now(); {COUNT}; {STOCK:format(pay("1"))}; self.state.at = at`)
    expect(sim.get("near:stall").state.left, 40)
end)

test("and if each adds to the board that it has read", function()
    queue(`{BOARD}; {COUNT}; {pay("1")}; world.write("near:board", \{ add = \{ sold = 1 } })`)
    expect(sim.get("near:board").state.sold, 60)
end)

test("and if each sets its price", function()
    queue(`{BOARD}; {COUNT}; local _ = board.price; {pay("1")}; world.write("near:board", \{ set = \{ price = world.now() } })`)
end)

for name, write in
    {
        ["writes to a near board"] = { "near:board", "beats" },
        ["writes to a far board"] = { "sea:board", "beats" },
        ["changes the price"] = { "near:board", "price" },
    }
do
    test(`and while the stall's own timer {name}`, function()
        local board, field = write[1], write[2]
        sim.spawn("sea:board", { state = { price = 1 } })
        local beat = `_init = function() world.every(20, "_beat") end,`
            .. `_beat = function() world.write("{board}", \{ add = \{ {field} = 1 } }) end,`
        local look = `local price = world.read("{board}").state.price`
        queue(`{look}; {COUNT}; {pay("1 + price % 7")}; self.state.last = event.avatar`, false, beat)
    end)
end
