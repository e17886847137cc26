-- What an object runs when its code changes under it.
local function deploy(version: number, handlers: string)
    sim.deploy("it", `return \{ state_version = {version}, {handlers} }`)
    sim.advance(500)
end

local function deploy_shop(version: number, price: number)
    local rent = "rent = function(self) self.state.is_let = true; world.sleep(3600000) end"
    deploy(version, `_upgrade = function() end, {rent}, price = function() return {price} end`)
end

test("the last code of a state_version serves while its upgrade waits", function()
    deploy_shop(1, 1)
    sim.spawn("hall:it", { script = "it" })
    sim.start("hall:it", "rent")
    sim.advance(500)
    deploy_shop(1, 100)
    for price = 200, 210 do
        deploy_shop(2, price)
        expect(sim.send("hall:it", "price"), 100)
    end
    sim.crash("hall:it")
    sim.advance(3000)
    expect(sim.send("hall:it", "price"), 100)
end)

test("a higher version mends an upgrade that has failed half-way", function()
    local function deploy_purse(version: number, rest: string)
        local saved = "self.state.cents *= 100; world.sleep(1)"
        deploy(version, `look = function() end, _upgrade = function(self, event) {saved}; {rest} end`)
    end
    deploy_purse(1, "")
    sim.spawn("hall:it", { script = "it", state = { cents = 1 } })
    deploy_purse(2, "error('typo')")
    expect_error("script_error", sim.send, "hall:it", "look")
    deploy_purse(3, "self.state.span = event.args")
    sim.send("hall:it", "look")
    expect(sim.get("hall:it").state, { cents = 100, span = { from = 1, to = 3 } })
end)

test("an upgrade does not begin a sleep again", function()
    local bomb = "_upgrade = function() end, look = function() end, light = function() world.sleep(4000) end"
    deploy(1, bomb)
    sim.spawn("hall:it", { script = "it" })
    local began, lit = sim.now(), sim.start("hall:it", "light")
    sim.advance(2000)
    deploy(2, bomb)
    sim.send("hall:it", "look")
    sim.wait(lit)
    expect((sim.now() - began) // 500, 8)
end)

test("a mend that has failed does not shut out a lower version", function()
    local function deploy_box(version: number, rest: string)
        local saved = "self.state.n += 1; world.sleep(1)"
        deploy(version, `look = function() return {version} end, _upgrade = function(self, event) {saved}; {rest} end`)
    end
    deploy_box(1, "")
    sim.spawn("hall:it", { script = "it", state = { n = 0 } })
    for version = 2, 3 do
        deploy_box(version, "error('typo')")
        expect_error("script_error", sim.send, "hall:it", "look")
    end
    deploy_box(2, "self.state.span = event.args")
    expect(sim.send("hall:it", "look"), 2)
    expect(sim.get("hall:it").state, { n = 1, span = { from = 1, to = 2 } })
end)
