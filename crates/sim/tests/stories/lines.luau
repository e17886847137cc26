local door = {}

function door.touch(self, event)
    self.state.touches += 1
    world.read(event.args.read, { fresh = true, timeout_ms = event.args.timeout_ms })
    self.state.trail ..= event.args.note or ""
end

function door.note(self, event)
    self.state.trail ..= event.args
end

function door.forward(_, event)
    world.send(event.args.to, "touch", event.args)
end

function door.paint(_, event)
    world.write(event.args, { set = { colour = "red" } })
    world.call(event.args, "note", "painted")
end

function door.buy(self, event)
    if event.args then
        world.lock(event.args)
    end
    world.trade({ with = event.avatar, take = { coins = 1 } }, { timeout_ms = 30000 })
    self.state.touches += 1
end

function door.buy_counted(self, event)
    self.state.touches += 1
    world.trade({ with = event.avatar, take = { coins = 1 } })
end

function door.count_slowly(self, event)
    local touches = self.state.touches
    world.call(event.args, "later", 1000)
    self.state.touches = touches + 100
end

function door.ring(_, event)
    world.call(event.args, "later", 1000, { hold = false })
end

function door.doze(self)
    self.state.touches += 1
    world.sleep(1000)
    world.sleep(1000000)
end

function door.dawdle(self, event)
    world.sleep(500)
    self.state.trail ..= "1"
    world.read(event.args, { fresh = true, timeout_ms = 30000 })
end

function door.tell(_, event)
    world.send(event.args.to, event.args.name, event.args.args)
end

function door.hold(_, event)
    world.lock("till")
    world.sleep(event.args)
end

function door.later(self, event)
    world.sleep(event.args)
    self.state.trail ..= "woke"
end

return door
