-- Each object takes about 100 KB of one kind of memory, once.

local filler = {}

local ways = {}

function ways.objects(self, name)
	for n = 1, 100 do
		world.spawn({ name = `{name}-{n}`, state = { n = n } })
	end
end

function ways.states(self, name)
	for n = 1, 10 do
		world.spawn({ name = `{name}-{n}`, state = { text = string.rep("x", math.random(1000, 20000)) } })
	end
end

function ways.scores()
	for n = 1, 500 do
		world.store("best"):set(`a-players-name-{n}`, math.random(1e6))
	end
end

function ways.timers()
	for n = 1, 200 do
		world.after(1e9, "_nothing", nil, { id = n })
	end
end

function ways.watches(self, name)
	for n = 1, 50 do
		world.watch(`{name}-{n}`, "_nothing")
	end
end

function ways.listens(self, name)
	for n = 1, 50 do
		world.listen(`{name}-{n}`, "news", "_nothing")
	end
end

function ways.replicas(self, _, pictures)
	self.state.picture = string.rep("x", 60000)
	for _, id in pictures do
		world.watch(id, "_nothing")
	end
end

function ways.sleepers(self)
	for _ = 1, 15 do
		world.send(self.id, "sleep")
	end
end

function ways.calls(self)
	world.call(self.id, "grow_timers")
end

function filler.fill(self, event)
	self.state.filled = true
	ways[event.args.way](self, event.args.name, event.args.pictures)
end

function filler.grow_timers()
	ways.timers()
end

function filler.sleep(self)
	self.state.asleep = true
	world.sleep(1e8, { hold = false })
end

-- A board keeps its shard's log busy, and gives slow readers something to miss.
function filler.light(self)
	self.state.picture = string.rep("x", 30000)
	world.every(200, "_draw")
end

function filler._draw(self)
	self.state.picture = string.rep(string.char(math.random(65, 90)), 30000)
	world.emit("picture", self.state.picture)
end

function filler._nothing() end

return filler
