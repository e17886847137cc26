-- A window makes whatever deal it is sent, in every way that a turn can wait, and books each that stands. The `deals`
-- checker judges the books.
local window = {}

type Deal = { number: number, legs: Trade, how: string, ms: number, other: string }

local function make(self: Self, deal: Deal)
    world.trade(deal.legs)
    self.state.book ..= `{deal.number} `
end

local function spin(deal: Deal)
    for _ = 1, 3000 * deal.ms do
    end
end

function window.deal(self: Self, event: Event)
    local deal: Deal = event.args
    if deal.how == "pause" then
        world.read(deal.other, { fresh = true })
    elseif deal.how == "late" then
        self.state.naps += 1
        world.sleep(deal.ms, { hold = false })
    elseif deal.how == "holding" then
        world.write(deal.other, { add = { knocks = 1 } })
    end
    if deal.how == "twice" then
        local function branch()
            pcall(make :: any, self, deal)
        end
        world.all({ branch, branch }, { hold = false })
    else
        make(self, deal)
    end
    if deal.how == "long" then
        spin(deal)
    end
    assert(deal.how ~= "fail", "this deal fails")
end

-- Returns what a trader's standing offer gives.
function window.look(_: Self, event: Event): Items?
    local offer = world.offer(event.args.trader)
    if event.args.other then
        world.read(event.args.other, { fresh = true })
    end
    return if offer then offer.give else nil
end

return window
