-- A paused turn has seen the board at price 1. A rival then sees price 2, and acts on it first.

local READS = {
    ["a fresh read"] = "world.read(board, { fresh = true }).state.price",
    ["a read of a replica"] = "world.read(board, { max_age_ms = 50 }).state.price",
    ["a list of reads"] = "world.read_all({ board }, { fresh = true })[1].state.price",
    ["a count"] = 'world.count(board, "gem", { fresh = true })',
}
local RECORDS = {
    ["a field"] = {
        code = "self.state.price = price",
        last = function()
            return sim.get("near:shop").state.price
        end,
    },
    ["a store's key"] = {
        code = 'world.store("seen"):set("price", price)',
        last = function()
            return sim.store("near:shop", "seen").price
        end,
    },
    ["an emit"] = {
        code = 'world.emit("price", price)',
        last = function()
            local emits = sim.emits("near:shop")
            return emits[#emits].data
        end,
    },
}
local PAUSE = 'world.trade({ with = "sky:ada", give = { leaflet = 1 } })'

local function open(source: string, board: string)
    sim.deploy("shop", source)
    sim.deploy("board", "return { raise = function(self) self.state.price = 2 end }")
    sim.spawn(board, { script = "board", state = { price = 1 }, items = { gem = 1 } })
    sim.spawn("sky:ada")
    sim.slow("sky:ada", 400)
    sim.spawn("near:shop", { script = "shop", state = { board = board, n = 0 }, items = { leaflet = 99 } })
end

local function raise_price(board: string)
    sim.advance(100)
    sim.write(board, { set = { price = 2 }, mint = { gem = 1 } })
    sim.advance(100)
end

for _, board in { "near:board", "sea:board" } do
    for read_name, read in READS do
        for record_name, record in RECORDS do
            test(`{read_name} of {board} does not go back in {record_name}`, function()
                local look = `local board = self.state.board; local price = {read}`
                open(
                    `return \{ slow = function(self) {look}; {PAUSE}; {record.code} end, quick = function(self) {look}; {record.code} end }`,
                    board
                )
                local first = sim.start("near:shop", "slow")
                raise_price(board)
                sim.send("near:shop", "quick")
                sim.wait(first)
                sim.advance(100)
                expect(record.last(), 2)
            end)
        end
    end
end

test("nor does a watch's view", function()
    open(
        string.format([[return {
            _init = function(self) world.watch(self.state.board, "_changed") end,
            _changed = function(self, event) %s; self.state[`at{world.now()}`] = event.view.state.price end,
            quick = function(self) self.state.quick = world.read(self.state.board, { fresh = true }).state.price end,
        }]], PAUSE),
        "sea:board"
    )
    raise_price("sea:board")
    sim.send("near:shop", "quick")
    sim.advance(2000)
    local records = 0
    for field, price in sim.get("near:shop").state do
        if string.sub(field, 1, 2) == "at" then
            records += 1
            expect(price, 2)
        end
    end
    assert(records > 0, "the watch never ran")
end)

-- The turn reads its own object first, so each run asks its fresh reads anew.
for name, rival in
    {
        ["plain writes to another field"] = function()
            sim.write("near:shop", { add = { other = 1 } })
        end,
        ["rivals that record the board"] = function()
            sim.start("near:shop", "record")
        end,
        ["plain writes and rivals that emit it"] = function()
            sim.write("near:shop", { add = { other = 1 } })
            sim.start("near:shop", "tell")
        end,
    }
do
    test(`a turn that has viewed a busy board ends beside {name}`, function()
        open(
            [[return {
                slow = function(self)
                    local n, price = self.state.n, world.read("near:board", { fresh = true }).state.price
                    world.read("sky:ada", { fresh = true })
                    self.state.done = n + price
                end,
                record = function(self) self.state.price = world.read("near:board").state.price end,
                tell = function() world.emit("price", world.read("near:board").state.price) end,
            }]],
            "near:board"
        )
        sim.start("near:shop", "slow")
        for _ = 1, 60 do
            sim.write("near:board", { add = { price = 1 } })
            rival()
            sim.advance(70)
        end
        assert(sim.get("near:shop").state.done, "the turn never ended while they lasted")
    end)
end

test("an emit does not go back beside steady rivals that only emit", function()
    open(
        [[return { tell = function(_, event)
            local price = world.read("near:board").state.price
            if event.args then world.read("sky:ada", { fresh = true }) end
            world.emit("price", price)
        end }]],
        "near:board"
    )
    sim.start("near:shop", "tell", { args = true })
    for _ = 1, 60 do
        sim.write("near:board", { add = { price = 1 } })
        sim.start("near:shop", "tell")
        sim.advance(70)
    end
    local newest = 0
    for _, emit in sim.emits("near:shop") do
        assert(emit.data >= newest, "the price went back")
        newest = emit.data
    end
    expect(#sim.emits("near:shop"), 61)
end)

local function pass_by(change: string, record: string)
    open(
        string.format([[return {
            slow = function(self) local price = world.read("sea:board").state.price; %s; %s end,
            quick = function(self) local price = 2; %s; %s end,
        }]], PAUSE, record, change, record),
        "sea:board"
    )
    local first = sim.start("near:shop", "slow")
    sim.advance(100)
    sim.send("near:shop", "quick")
    sim.wait(first)
end
local WRITE = 'world.write("sea:board", { set = { price = price } })'

for name, change in { write = WRITE, call = 'world.call("sea:board", "raise")' } do
    test(`a field does not go back behind a rival's finished {name}`, function()
        pass_by(change, RECORDS["a field"].code)
        expect(RECORDS["a field"].last(), 2)
    end)
end

for _, record in { "a store's key", "an emit" } do
    test(`nor does {record} behind its write`, function()
        pass_by(WRITE, RECORDS[record].code)
        expect(RECORDS[record].last(), 2)
    end)
end

test("nor does a store's key behind its call", function()
    pass_by('world.call("sea:board", "raise")', RECORDS["a store's key"].code)
    assert(RECORDS["a store's key"].last() == 2, "the price went back")
end)

-- Each of these also takes a field that does not change, so a search that missed the price would find the views alike.
for name, code in
    {
        ["a field of a copy"] = "local state = view.state; local copy = state; local price = copy.price",
        ["a computed field"] = 'local price = view.state[self.state.n == 0 and "price" or "name"]',
        ["a computed state"] = 'local price = view[self.state.n == 0 and "state" or "id"].price',
        ["a loop"] = 'local price; for key, value in view.state do if key == "price" then price = value end end',
        ["a builtin"] = 'local price = rawget(view.state, "price")',
        ["a clone"] = "local price = table.clone(view.state).price",
        ["a table"] = "local views = { view }; local price = views[1].state.price",
        ["a branch"] = "local state = {}; if self.state.n == 0 then state = view.state end; local price = state.price",
        ["an or"] = "local price = (view.state or {}).price",
        ["a later round"] = "local price, state = 0, {}; for _ = 0, self.state.n + 1 do price = state.price; state = view.state end",
        ["a closure"] = "local _, price = pcall(function() return view.state.price end)",
        ["an earlier closure"] = "local later; local get = { function() return later.state.price end }; later = world.read(view.id); local price = get[1]()",
        ["pcall"] = "local _, later = pcall(world.read, view.id); local price = later.state.price",
        ["a function's result"] = "local get = { function() return (world.read(self.state.board)) end }; local price = get[1]().state.price",
        ["a second read"] = "local price = world.read(view.id).state.price",
        ["the version"] = "local price = view.version > self.state.first and 2 or 1",
    }
do
    test(`a price that is taken by {name} does not go back`, function()
        local look = `local view = world.read(self.state.board); local _ = view.state.name; {code}`
        open(
            `return \{ slow = function(self) {look}; {PAUSE}; self.state.price = price end,\z
            quick = function(self) self.state.price = world.read(self.state.board).state.price end }`,
            "near:board"
        )
        sim.write("near:shop", { set = { first = sim.get("near:board").version } })
        local first = sim.start("near:shop", "slow")
        raise_price("near:board")
        sim.send("near:shop", "quick")
        sim.wait(first)
        expect(RECORDS["a field"].last(), 2)
    end)
end

test("a turn whose price has come back passes one that holds the price in between", function()
    local look = "local price = world.read(self.state.board).state.price"
    open(
        `return \{ slow = function(self) {look}; {PAUSE}; self.state.price = price end, quick = function(self) {look}; self.state.price = price end }`,
        "near:board"
    )
    local first = sim.start("near:shop", "slow")
    raise_price("near:board")
    local second = sim.start("near:shop", "slow")
    sim.send("near:shop", "quick")
    sim.write("near:board", { set = { price = 1 } })
    sim.wait(first)
    sim.wait(second)
    expect(RECORDS["a field"].last(), 1)
end)
