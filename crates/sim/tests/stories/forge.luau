-- Takes a list of steps, each a `world` call with its arguments, and returns what they gave. `@` stands for the last mint.

local forge = {}

local function take_steps(self: Self, steps: { { any } }): { any }
    local results, last = {}, ""
    local function resolved(value: any): any
        if type(value) ~= "table" then
            return if value == "@" then last elseif value == "self" then self.id else value
        end
        local copy = {}
        for key, inner in value :: { [any]: any } do
            copy[resolved(key)] = resolved(inner)
        end
        return copy
    end
    for _, step in steps do
        if step[1] == "fail" then
            error({ code = "denied", message = last })
        elseif step[1] == "branch" then
            local function branch()
                return take_steps(self, resolved(step[2]))
            end
            table.insert(results, world.all({ branch })[1])
            continue
        end
        local ok, result = pcall((world :: any)[step[1]], table.unpack(resolved(step), 2))
        last = if ok and step[1] == "mint" then result else last
        table.insert(results, if not ok then result.code elseif result == nil then "nil" else result)
    end
    return results
end

function forge.run(self: Self, event: Event): { any }
    return take_steps(self, event.args)
end

function forge.buy(self: Self, event: AvatarEvent): string
    local number = if event.args == "numbered" then self.state.sold + 1 else nil
    local sword = world.mint("sword", { properties = { owner = event.avatar, number = number } })
    world.trade({ with = event.avatar, take = { coins = 1 }, give = { [sword] = 1 } })
    self.state.sold += 1
    return sword
end

-- No trade is foreseen behind a call of the script's own function.
function forge.buy_unforeseen(self: Self, event: AvatarEvent): string
    return forge.buy(self, event)
end

function forge.who(self: Self, event: Event): { any }
    self.state.sold += 1
    world.sleep(event.args, { hold = true })
    return { self.creator :: any, event.client or "none" }
end

return forge
