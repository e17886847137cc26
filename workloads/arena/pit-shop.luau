local ballistics = require("./ballistics")
local captions = require("./captions")

local shop = {}

function shop.browse(self: Self, event: AvatarEvent): State
    local pilot = world.read(event.avatar).state
    local licence = world.count(event.avatar, "licence-star")
    local lines = {}
    for _, good in self.state.catalogue do
        if (good.stars :: number) <= licence then
            table.insert(lines, `{good.item}: {good.price} cr`)
        end
    end
    local weapon = ballistics.weapon(pilot.loadout.gun.kind)
    return { greeting = `Nice {weapon.label}, {captions.name(pilot.profile)}!`, menu = table.concat(lines, ", ") }
end

local function price_of(catalogue: { State }, item: string): number
    for _, good in catalogue do
        if good.item == item then
            return good.price
        end
    end
    error({ code = "not_found", message = `we do not sell {item}` })
end

function shop.buy(self: Self, event: AvatarEvent): State
    local item: string, quantity: number = event.args.item, event.args.quantity
    local cost = price_of(self.state.catalogue, item) * quantity
    local paid, failure = pcall(function(): any
        world.trade({ with = event.avatar, take = { credit = cost }, give = { [item] = quantity } })
        return nil
    end)
    if not paid and failure.code ~= "insufficient" then
        error(failure)
    end
    self.state.pit_stops += 1
    if not paid then
        return { count = self.state.pit_stops, receipt = `Sorry, no {item} today` }
    end
    self.state.sales[item] += quantity
    return { count = self.state.pit_stops, receipt = `{quantity} x {item} for {cost} cr` }
end

return shop
