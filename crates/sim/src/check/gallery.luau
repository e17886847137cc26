--!strict
-- Idols, and fans who each watch or listen to many. A fan keeps the last word that it has had of each idol.

local gallery = {}

function gallery.adore(self: Self, event: Event)
    self.state.max_age_ms = event.args.max_age_ms
    for _, id in event.args.ids do
        if event.args.max_age_ms then
            world.watch(id, "_see", { max_age_ms = event.args.max_age_ms })
        else
            world.listen(id, "sang", "_hear")
        end
    end
end

function gallery.sing(self: Self, event: Event)
    self.state.song = event.args
    self.state.draft = if event.args % 3 == 2 then { _verse = 1 } else nil
    world.emit("sang", event.args)
end

function gallery._see(self: Self, event: WatchEvent)
    if event.view.age_ms > self.state.max_age_ms or event.view.state.song < (self.state.songs[event.view.id] or 0) then
        self.state.wrong = event.view.id
    end
    self.state.songs[event.view.id] = event.view.state.song
    self.state.words[event.view.id] = event.view.state.song
end

function gallery._watch_lost(self: Self, event: Event)
    self.state.words[event.args.id] = event.args.code
end

function gallery._hear(self: Self, event: Event)
    self.state.words[event.args.id] = event.args.data
end

return gallery
