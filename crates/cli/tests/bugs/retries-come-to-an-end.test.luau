-- A send or timer that is tried again succeeds once its cause has passed, and what waited for it follows.

local TILL = [[
    local function note(self, event) table.insert(self.state.trail, event.args) end
    return {
        run = function(self, event)
            for _, it in event.args do
                if it.every then world.every(it.every, it.name, it.args)
                elseif it.after then world.after(it.after, it.name, it.args)
                else world.send("b:till", it.name, it.args, { reply = it.reply }) end
            end
        end,
        note = note,
        keyed = function(self, event) world.call("c:bank", "book", nil, { key = event.args }); note(self, event) end,
        far_keyed = function(_, event) world.call("a:shop", "keyed", event.args) end,
        foreign_keyed = function(_, event) world.call("e:agent", "keyed", event.args) end,
        book = function() world.call("d:vault", "open") end,
        open = function(self) if not self.state.is_open then error({ code = self.state.code, message = "not yet" }) end end,
        held = function(self, event) world.sleep(100, { hold = true }); world.call("c:bank", "book"); note(self, event) end,
        locked = function(self, event)
            world.lock("pen")
            if event.args == "first" and not self.state.is_open then error({ code = "stale", message = "not yet" }) end
            note(self, event)
        end,
        borrow = function() world.lock("pen"); world.sleep(500) end,
        look = function(self, event) world.read("d:vault", { fresh = true }); note(self, event) end,
        _heard = function(self, event) self.state.heard = event.args.error and event.args.error.code or "done" end,
    }
]]

local function build(code: string)
    sim.deploy("till", TILL)
    for _, id in { "a:shop", "b:till", "c:bank", "d:vault" } do
        sim.spawn(id, { script = "till", state = { trail = {}, code = code } })
    end
end

local function mend()
    sim.advance(1500)
    for _, id in { "b:till", "d:vault" } do
        sim.write(id, { set = { is_open = true } })
    end
    sim.advance(10000)
end

for _, code in { "stale", "conflict" } do
    for _, after in { false, 10 } do
        test(`a key does not keep {code} from the retry of a {if after then "timer" else "send"}`, function()
            build(code)
            local first = { name = "keyed", args = "first", after = after }
            sim.send("b:till", "run", { args = { first, { name = "note", args = "second", after = after and 500 } } })
            mend()
            expect(sim.get("b:till").state.trail, { "first", "second" })
        end)
    end
end

for _, code in { "stale", "conflict" } do
    test(`a send is listed if its callee's key keeps {code}`, function()
        build(code)
        sim.send("a:shop", "run", { args = { { name = "far_keyed", args = "first" }, { name = "note", args = "second" } } })
        mend()
        expect({ sim.get("b:till").state.trail, #sim.failed("b:till") }, { { "second" }, 1 })
    end)
end

for first, second in { held = "note", locked = "locked" } do
    for _, crashes in { false, true } do
        test(`a send with a reply does not pass a retry of {first}, with a crash: {crashes}`, function()
            build("stale")
            sim.start("b:till", "borrow")
            local sends = { { name = first, args = "first" }, { name = second, args = "second", reply = "_heard" } }
            sim.send("a:shop", "run", { args = sends })
            if crashes then
                sim.advance(50)
                sim.crash("b:till")
                sim.advance(2000)
            end
            mend()
            expect({ sim.get("b:till").state.trail, sim.get("a:shop").state.heard }, { { "first" }, "overloaded" })
        end)
    end
end

test("the next tick of a slow timer waits behind its retry, and behind the timer that waits for that", function()
    build("stale")
    local timers = { { name = "look", args = "tick", every = 61000 }, { name = "note", args = "once", after = 61500 } }
    sim.send("b:till", "run", { args = timers })
    sim.advance(60000)
    sim.cut("d:vault")
    sim.advance(63000)
    sim.heal()
    sim.advance(59000)
    expect(sim.get("b:till").state.trail, { "tick", "once", "tick" })
end)

test("an error that one handler got from a key does not end the retries of another in the same words", function()
    build("conflict")
    sim.send("a:shop", "run", { args = { { name = "far_keyed", args = "first" } } })
    sim.advance(5000)
    sim.send("c:bank", "run", { args = { { name = "open" }, { name = "note", args = "second" } } })
    sim.advance(1000)
    expect(sim.get("b:till").state.trail, {})
    mend()
    expect({ sim.get("b:till").state.trail, #sim.failed("b:till") }, { { "second" }, 1 })
end)

test("a send is listed if the key that keeps its error is another creator's", function()
    build("stale")
    sim.spawn("e:agent", { script = "till", creator = "rook", state = { trail = {} } })
    local sends = { { name = "foreign_keyed", args = "first" }, { name = "note", args = "second" } }
    sim.send("a:shop", "run", { args = sends })
    mend()
    expect({ sim.get("b:till").state.trail, #sim.failed("b:till") }, { { "second" }, 1 })
end)
