-- Bug 9201: a read waits for the receipt of an overdue write. Only its own avatar's later write may wait behind it.

local HALL = [[return {
    hold = function(self) self.state.n += 1; world.sleep(9000, { hold = true }); self.state.n += 1 end,
    bump = function(self) self.state.n += 1 end,
}]]
local SHOP = [[return {
    post = function() world.send("far:hall", "bump") end,
    mark = function() return world.write("far:hall", { add = { marks = 1 } }) end,
    look = function() return world.read("far:hall").state.n end,
}]]

-- Every write stands behind a send that waits at the hall, so each times out 2 s after it has left.
local function wait_of_later_write(reader: string?, writer: string?): number
    sim.deploy("hall", HALL)
    sim.deploy("shop", SHOP)
    sim.spawn("far:hall", { script = "hall", state = { n = 0 } })
    sim.spawn("near:shop", { script = "shop" })
    sim.start("far:hall", "hold")
    sim.advance(20)
    sim.send("near:shop", "post")
    sim.start("near:shop", "mark", { avatar = "ada" })
    sim.advance(20)
    sim.start("near:shop", "look", { avatar = reader })
    sim.advance(20)
    local began = sim.now()
    expect((pcall(sim.send, "near:shop", "mark", { avatar = writer })), false)
    return sim.now() - began - 2000
end

test("another avatar's write passes a read that waits for an overdue write", function()
    expect(wait_of_later_write("bo", "cy") < 300, true)
end)

test("so does a write for no avatar", function()
    expect(wait_of_later_write(nil, nil) < 300, true)
end)

test("the same avatar's write leaves when the overdue one has timed out", function()
    local ms = wait_of_later_write("bo", "bo")
    assert(ms > 1900 and ms < 2100, `it waited {ms} ms`)
end)
