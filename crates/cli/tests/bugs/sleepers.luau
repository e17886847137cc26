-- For scripts that could lose an update across a sleep.
local sleepers = {}

-- Fails unless a deploy refuses the script for a change that follows a sleep.
function sleepers.expect_refusal(source: string)
    local refusal = expect_error("invalid", sim.deploy, "refused", source)
    assert(string.find(refusal.message, "before the sleep on line %d+"), refusal.message)
end

-- The script, with `hold` spelled out at each sleep.
function sleepers.with_hold(source: string, hold: boolean): string
    return (string.gsub(source, "world%.sleep%((%d+)%)", `world.sleep(%1, \{ hold = {hold} })`))
end

-- Deploys a script that a deploy refuses, with the remedy that keeps rivals out.
function sleepers.deploy_holding(name: string, source: string)
    sleepers.expect_refusal(source)
    sim.deploy(name, sleepers.with_hold(source, true))
end

return sleepers
