-- A handler does not overwrite a plain write that came after its look, however it looked.

local BANK = [[
local bank = {}

function bank.agree() end

function bank.by_its_state(self)
    local n = self.state.n or 0
    world.call("b:hall", "agree")
    print(self.state.n)
    self.state.n = n + 1
end

function bank.by_its_own_view(self)
    local n = world.read(self.id).state.n or 0
    world.call("b:hall", "agree")
    self.state.n = n + 1
end

function bank.by_its_own_view_with_a_sleep(self)
    local n = world.read(self.id).state.n or 0
    world.sleep(100, { hold = false })
    self.state.n = n + 1
end

function bank.by_a_copy_and_a_second_look(self)
    local n = table.clone(self.state).n or 0
    world.call("b:hall", "agree")
    print(self.state.n)
    self.state.n = n + 1
end

return bank
]]

for _, handler in { "by_its_state", "by_its_own_view", "by_its_own_view_with_a_sleep", "by_a_copy_and_a_second_look" } do
    test(if handler == "by_its_state" then `control: {handler}` else handler, function()
        sim.deploy("bank", BANK)
        sim.spawn("b:hall", { script = "bank" })
        sim.spawn("a:bank", { script = "bank" })
        sim.send("b:hall", "agree")
        sim.send("a:bank", "agree")
        sim.slow("b:hall", 100)
        local pending = sim.start("a:bank", handler)
        sim.advance(40)
        sim.write("a:bank", { add = { n = 1000 } })
        local ok, problem = pcall(sim.wait, pending)
        expect(ok or problem.code == "conflict", true)
        expect(sim.get("a:bank").state.n, if ok then 1001 else 1000)
    end)
end
