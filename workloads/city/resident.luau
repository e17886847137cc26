-- The operator's script for avatars. Creators cannot write to an avatar, so they ask through these handlers.
local resident = {}

local function note(self: Self, event: Event, what: string)
    local journal = self.state.journal
    journal.last = what
    journal.place = event.from
end

function resident.bless(self: Self, event: Event): number
    self.state.blessings += 1
    note(self, event, "blessed")
    return self.state.badge
end

function resident.award(self: Self, event: Event): { badge: number, level: number, awards: number }
    self.state.awards += 1
    self.state.xp += math.clamp(event.args.xp, 1, 100)
    note(self, event, "rewarded")
    return { badge = self.state.badge, level = self.state.level, awards = self.state.awards }
end

function resident.pay_dues(self: Self, event: Event): { badge: number, level: number, bank: number }
    local bank = world.call(self.state.bank, "credit", { amount = math.clamp(event.args.amount, 1, 100) })
    return { badge = self.state.badge, level = self.state.level, bank = bank }
end

return resident
