--!strict
--!nolint LocalUnused
--# selene: allow(unused_variable)
-- What every market's script has. The generated handlers follow it, and then the script returns `shop`.

local scores, cards, trails = world.store("scores"), world.store("cards"), world.store("trails")

local shop = {}

function shop.write_down(self: Self, event: Event)
    self.state.lines ..= event.args
    self.state.sends += 1
end

function shop.agree(self: Self): number
    return self.state.sends
end

function shop.stamp(self: Self): number
    self.state.stamps = (self.state.stamps or 0) + 1
    return self.version + 1
end

-- A send or timer that got `refused` would be tried again for ever.
function shop.decline(_: Self, event: Event)
    error({ code = if event.args == "exists" then "exists" else "refused", message = "declined" })
end

function shop.supply(_: Self, event: Event)
    world.trade({ with = event.args, give = { swords = 1 } })
end

function shop.sell(_: Self, event: Event)
    world.trade({ with = event.from :: string, give = { swords = 1 }, take = { tokens = 1 } })
end

function shop.relay(_: Self, event: Event): string
    return world.call(event.args.here.id, event.args.name, event.args)
end

function shop.forward(_: Self, event: Event)
    world.send(event.args.here.id, event.args.name, event.args)
end

function shop.put_off(_: Self, event: Event)
    world.after(1, event.args.name, event.args)
end

function shop.list_stores(): any
    return { scores = scores:page(), cards = cards:page(), trails = trails:page({ limit = 1000 }) }
end
