local vault = {}
local store = world.store("s")

local function keys(entries: { StoreEntry }): string
    local text = ""
    for _, entry in entries do
        text ..= entry.key
    end
    return text
end

-- Takes steps such as { "set", key, value }, and returns what those that read have found.
local function take(steps: { { any } }): { any }
    local found: { any } = {}
    for _, step in steps do
        local kind: string, first, second = step[1], step[2], step[3]
        if kind == "get" then
            table.insert(found, store:get(first) or "none")
        elseif kind == "set" then
            store:set(first, second)
        elseif kind == "count" then
            table.insert(found, store:count())
        elseif kind == "page" then
            table.insert(found, keys(store:page(first)))
        elseif kind == "top" then
            table.insert(found, keys(store:top(first, second)))
        elseif kind == "ahead" then
            table.insert(found, store:ahead(first, second))
        elseif kind == "sleep" then
            world.sleep(first, { hold = false })
        elseif kind == "read" then
            world.read(first, { fresh = true })
        elseif kind == "open" then
            world.store(first):set("k", 1)
        elseif kind == "destroy" then
            world.destroy()
        else
            error("this step fails")
        end
    end
    return found
end

function vault.run(_self: Self, event: Event): { any }
    return take(event.args)
end

function vault.fill(_self: Self, event: Event)
    for number = event.args.from, event.args.to do
        store:set(`k{number}`, if event.args.bytes then string.rep("x", event.args.bytes) else number)
    end
end

function vault.survey(_self: Self, event: Event): number
    local sum = 0
    for number = 1, event.args.keys do
        sum += store:get(`k{number}`) or 0
    end
    world.read(event.args.far, { fresh = true })
    return sum + store:get("k1")
end

function vault.bump(self: Self)
    self.state.n = (self.state.n or 0) + 1
    store:set("k1", self.state.n)
    world.after(5, "bump")
end

function vault.add_twice(): number
    local function add()
        local n = store:get("n") or 0
        world.sleep(1)
        store:set("n", n + 1)
    end
    world.all({ add, add })
    return store:get("n")
end

function vault.claim(_self: Self, event: AvatarEvent): boolean
    if store:count() >= 3 then
        return false
    end
    world.trade({ with = event.avatar, take = { coins = 10 }, give = { apple = 1 } })
    store:set(event.avatar, true)
    return true
end

function vault.reward(_self: Self, event: AvatarEvent): { number }
    local rank = store:ahead(store:get("a"), "a") + 1
    local below = #store:top(5, 1)
    world.trade({ with = event.avatar, give = { apple = rank } })
    world.call(event.args, "run", { { "sleep", 2000 } })
    return { rank, below }
end

return vault
