local journals = world.store("journals")

local post = {}

function post.report(self: Self, event: AvatarEvent): { quest: string, done: number, reports: number }
    local journal = journals:get(event.avatar) or { quests = {} }
    local quest: string = event.args.quest
    journal.quests[quest] = (journal.quests[quest] or 0) + event.args.done
    journal.seen_at = world.now()
    journals:set(event.avatar, journal)
    self.state.reports += 1
    return { quest = quest, done = journal.quests[quest], reports = self.state.reports }
end

return post
