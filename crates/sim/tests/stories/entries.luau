-- Small requests with large records.

local library = {}

function library.page(_: any, event: any)
    if event.args then
        world.sleep(math.max(1, event.args - world.now()))
    end
    return string.rep("x", 65_000)
end

-- With `key`, all the calls are one.
function library.read(_: any, event: any)
    local args = event.args
    local at = args.wait_ms and world.now() + args.wait_ms
    local pages = 0
    world.all(table.create(args.count, function()
        world.call(args.id, "page", at, { key = args.key, timeout_ms = 20_000 })
        pages += 1
    end))
    return pages
end

function library.survey(_: any, event: any)
    local ids = table.create(1_000, event.args)
    local function some()
        world.sleep(1)
        world.all(table.create(10, function()
            world.read_all(ids, { fresh = true, timeout_ms = 20_000 })
        end))
    end
    world.all(table.create(5, some))
end

function library.offer(_: any, event: any)
    local side = {}
    for number = 1, 512 do
        side[string.format("%064d", number)] = 2 ^ 52
    end
    world.all(table.create(event.args.count, function()
        world.call(event.args.id, "page", nil, { offer = { give = side, want = side }, timeout_ms = 20_000 })
    end))
end

return library
