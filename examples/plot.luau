-- Rents out a plot of a shared region by the week. The game server asks `may_build` before it places a thing there, and packs
-- what stands on the plot when the feed says `vacated`. A game with shorter weeks sets `week_ms`.
local plot = {}
local RENT, WEEK_MS = 5, 7 * 24 * 3_600_000

function plot.rent(self: Self, event: AvatarEvent)
    if self.state.tenant and self.state.tenant ~= event.avatar then
        error({ code = "conflict", message = "this plot is taken" })
    end
    world.trade({ with = event.avatar, take = { coins = RENT } })
    if not self.state.tenant then
        world.after(self.state.week_ms or WEEK_MS, "_end_week")
    end
    self.state.tenant = event.avatar
    self.state.weeks = (self.state.weeks or 0) + 1
end

function plot._end_week(self: Self)
    self.state.weeks -= 1
    if self.state.weeks > 0 then
        world.after(self.state.week_ms or WEEK_MS, "_end_week")
    else
        world.emit("vacated", self.state.tenant, { keep = true })
        self.state.tenant = nil
    end
end

function plot.may_build(self: Self, event: AvatarEvent): boolean
    return self.state.tenant == event.avatar
end

return plot
