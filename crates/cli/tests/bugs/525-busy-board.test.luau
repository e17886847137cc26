-- 60 buyers come to a stall, 10 ms apart and 40 ms away. It reads a board that changes as often.

local known_bug = require("./known_bug")

local BOARD = 'local board = world.read("near:board").state'
local COUNT = 'world.count(event.avatar, "coins", { fresh = true })'
local function pay(price: string): string
    return `world.trade(\{ with = event.avatar, take = \{ coins = {price} } })`
end

local function rush(code: string, has_near_buyers: boolean?, others: string?)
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
    for number = 1, 60 do
        sim.write("near:board", { add = { tick = 1 } })
        sim.start("near:stall", "buy", { avatar = buyer(number), offer = { give = { coins = 100 } } })
        sim.advance(10)
    end
    sim.advance(500)
    local served = #sim.emits("near:stall")
    assert(served == 60, `only {served} were served`)
end

for name, code in
    {
        ["a fixed price"] = `{BOARD}; {COUNT}; {pay("board.price")}`,
        ["a price that follows the board"] = `{BOARD}; {pay("1 + board.tick % 7")}`,
        ["a count of visits"] = `{BOARD}; world.read(event.avatar, \{ fresh = true }); self.state.visits += 1`,
        ["a ledger that each adds to"] = `{BOARD}; {COUNT}; {pay("1")}; world.write("near:board", \{ add = \{ sold = 1 } })`,
        ["a stock, with the time first"] = `local at = world.now(); {COUNT}; assert(self.state.left > 0); {pay("1")}; self.state.left -= 1; self.state.at = at`,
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

test("and at a count of sales, with near and far buyers", function()
    rush(`{BOARD}; {COUNT}; {pay("board.price")}; self.state.visits += 1`, true)
end)

test("and at a stock whose price follows the board", known_bug(525, "were served", function()
    rush(`{BOARD}; {COUNT}; {STOCK:format(pay("1 + board.tick % 7"))}`)
end))

test("and at such a price, with near and far buyers", known_bug(525, "were served", function()
    rush(`{BOARD}; {COUNT}; {pay("1 + board.tick % 7")}; self.state.visits += 1`, true)
end))

for name, code in
    {
        ["a check of the time"] = `assert(world.now() > 0); {pay("1")}`,
        ["the time and a fresh count"] = `assert(world.now() > 0); {COUNT}; {pay("1")}; self.state.at = world.now()`,
        ["a fresh count and the time"] = `{COUNT}; assert(world.now() > 0); {pay("1")}`,
        ["a price that follows the time"] = pay("1 + world.now() % 97"),
    }
do
    test(`and at {name}, with near and far buyers`, function()
        rush(`{code}; self.state.visits += 1`, true)
    end)
end

local function beat(code: string): string
    return `_init = function() world.every(20, "_beat") end, _beat = function() {code} end,`
end
local LAST = "self.state.last = event.avatar"

for name, board in { near = "near:board", far = "sea:board" } do
    test(`and while the stall's own timer writes to a {name} board`, function()
        sim.spawn("sea:board", { state = { price = 1 } })
        local look = `local price = world.read("{board}").state.price`
        rush(`{look}; {COUNT}; {pay("price")}; {LAST}`, false, beat(`world.write("{board}", \{ add = \{ beats = 1 } })`))
    end)
end

test("and while it changes the price", known_bug(544, "were served", function()
    rush(`{BOARD}; {COUNT}; {pay("board.price")}; {LAST}`, false, beat('world.write("near:board", { add = { price = 1 } })'))
end))

test("and while each sets the price", known_bug(544, "were served", function()
    rush(`{BOARD}; {COUNT}; local _ = board.price; {pay("1")}; world.write("near:board", \{ set = \{ price = world.now() } })`)
end))

test("but they do with no such timer", function()
    rush(`{BOARD}; {COUNT}; {pay("board.price")}; {LAST}`)
end)
