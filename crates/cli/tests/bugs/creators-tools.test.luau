test("the feed has an emit as soon as its event is answered", function()
    sim.deploy("it", [[return { sell = function() world.emit("sold", 1, { keep = true }) end }]])
    for count = 1, 20 do
        local id = `fair{count}:it`
        sim.spawn(id, { script = "it" })
        sim.slow(id, 2)
        sim.send(id, "sell")
        expect(#sim.feed(), count)
    end
end)

test("a deploy refuses a sensor with no handler, but not the end of one", function()
    sim.deploy("it", [[return { stop = function() world.sense("_gone") end }]])
    local _, refusal = pcall(sim.deploy, "it", [[return { go = function() world.sense("_gone", vector.zero, 1) end }]])
    assert(string.find(tostring(refusal), "has no handler"), tostring(refusal))
end)
