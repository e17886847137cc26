--!strict
-- Workloads whose scripts read avatars that their node has not seen lately.
--
-- Each lane walks through its avatars in turn, and shows each to a node drawn at random. A node then meets an
-- avatar again about once in as many passes as there are nodes.

local common = require("./common")

local strangers = {}

local function readers_of(n: number): number
    return math.max(1, n // 100)
end

-- `ask` makes a request to `reader` about `ids`, whose answer must be the sum of their badges.
function strangers.workload(
    name: string,
    script: string,
    reads: number,
    ask: (reader: string, ids: { string }) -> common.Request
): { [string]: any }
    local readers_by_node: { { number } } = {}
    local nodes: { number } = {}
    local avatars: common.Avatars
    local cursor = 0

    local function reader_id(number: number): string
        return name .. number .. ":reader"
    end

    local function request(_: common.Context): common.Request
        local node = math.random(#nodes)
        local ids, sum = table.create(reads, ""), 0
        for read = 1, reads do
            -- The reader's own avatars are passed over, unless there are no others.
            for _ = 1, avatars.count do
                cursor = cursor % avatars.count + 1
                if avatars.homes[cursor] ~= nodes[node] then
                    break
                end
            end
            ids[read] = avatars.id(cursor)
            sum += avatars.badge(cursor)
        end
        local readers = readers_by_node[node]
        local made = ask(reader_id(readers[math.random(#readers)]), ids)
        made.sum = sum
        return made
    end

    return {
        objects = 1_000_000,
        object = function(i: number, n: number): common.Object
            local badge = i - readers_of(n)
            if badge <= 0 then
                return { id = reader_id(i), script = script }
            end
            return { id = name .. "-" .. badge, state = { badge = badge }, items = { coins = 100 } }
        end,
        setup = function(ctx: common.Context)
            avatars = common.avatars(ctx, name .. "-", ctx.n - readers_of(ctx.n))
            local index_of: { [number]: number } = {}
            for reader, home in common.homes(ctx, readers_of(ctx.n), reader_id) do
                if not index_of[home] then
                    table.insert(nodes, home)
                    table.insert(readers_by_node, {})
                    index_of[home] = #nodes
                end
                table.insert(readers_by_node[index_of[home]], reader)
            end
        end,
        streams = {
            {
                name = name,
                share = 1,
                request = request,
                check = common.checking(function(asked: common.Request, reply: common.Reply): boolean
                    return reply.result == asked.sum
                end),
            },
        },
    }
end

return strangers
