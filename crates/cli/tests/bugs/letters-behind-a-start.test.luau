-- A write or call follows its object's earlier sends, however long those have waited for their target to start.

local TELLER = [[return {
    tell = function() for n = 1, 3 do world.send("far:book", "note", n) end end,
    call = function() world.call("far:book", "note", "call", { timeout_ms = 60000 }) end,
    write = function() world.write("far:book", { set = { is_shut = true } }, { timeout_ms = 60000 }) end,
}]]

local function book(start: string): string
    return string.format([[return { %s note = function(self, event)
        if not self.state.is_shut then self.state.trail ..= event.args end
    end }]], start)
end

for name, trail in { call = "123call", write = "123" } do
    for _, start in { "_init", "_upgrade" } do
        for _, gap_ms in { 0, 1500, 7000 } do
            for _, crashes in { false, true } do
                test(`a {name} {gap_ms} ms after sends that wait for {start}, with a crash: {crashes}`, function()
                    local slow = `{start} = function() world.sleep(9000) end,`
                    sim.deploy("teller", TELLER)
                    sim.spawn("near:teller", { script = "teller" })
                    sim.deploy("book", book(if start == "_init" then slow else ""))
                    sim.spawn("far:book", { script = "book", state = { trail = "" } })
                    if start == "_upgrade" then
                        sim.deploy("book", book(`state_version = 2, {slow}`))
                    end
                    sim.send("near:teller", "tell")
                    sim.advance(gap_ms)
                    sim.start("near:teller", name)
                    sim.advance(100)
                    if crashes then
                        sim.crash("far:book")
                    end
                    sim.advance(20000)
                    expect(sim.get("far:book").state, { trail = trail, is_shut = name == "write" or nil })
                end)
            end
        end
    end
end
