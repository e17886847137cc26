--!strict
-- The script of every simulated object. An event carries a list of steps; this runs them and answers with a note of
-- what each one got and when. Only a turn that counts is printed, so the log says when each step really began and
-- ended, also if no one gets the notes. It records facts and judges nothing.

local EDITION = 0
-- Each three editions after the first share a shape of state.
local SHAPE = (EDITION + 2) // 3 + 1
local WALL_STEP_MS = 4194304

type Step = { [string]: any }
type Note = { [string]: any }
type Traded = { began: number, ok: boolean, problem: any }
type Run = { self: Self, signature: number, notes: { Note }, traded: Traded? }

local actor = { state_version = SHAPE }

local function field_of(tag: number): string
    return string.format("t-%05d", tag)
end

local function write_diary(self: Self, tag: number, signature: number)
    self.state.diary ..= `{tag} {signature} {world.now() % WALL_STEP_MS};`
end

local function mark(run: Run, tag: number)
    local state, field = run.self.state, field_of(tag)
    state[field] = (state[field] or 0) + 1
    write_diary(run.self, tag, run.signature)
    if state._shape ~= SHAPE then
        state.misfits = 1
    end
end

-- Each mark is one character, its tag's distance from the one before, so that any answer stays within its limit.
local function describe(view: View): Note
    local marks, last = {}, 0
    for field, count in view.state do
        if string.sub(field, 1, 2) == "t-" then
            local tag = tonumber(string.sub(field, 3)) :: number
            table.insert(marks, utf8.char(tag - last) .. string.rep("\0", count - 1))
            last = tag
        end
    end
    local note: Note = { id = view.id, version = view.version, age_ms = view.age_ms, secret = view.state._secret }
    note.marks = table.concat(marks)
    return note
end

local function run_steps(actions: any, run: Run, steps: { Step }?)
    for _, step in steps or {} :: { Step } do
        for _ = 1, step.attempts or 1 do
            local note: Note = { tag = step.tag, began = world.now() }
            print("begins", step.tag)
            local ok, problem = pcall(actions[step.op], run, step, note, actions)
            note.ended = note.ended or world.now()
            print("ends", step.tag)
            if not ok then
                note.error = if type(problem) == "table" then problem else { code = "script_error", message = problem }
            end
            table.insert(run.notes, note)
        end
    end
end

-- A sent or timed handler may refuse to run for a while after this moment, and must then be tried again.
local function stamped(handler: Step): Step
    local copy: Step = (table :: any).clone(handler)
    copy.set_at = world.now()
    return copy
end

-- A read notes the time before it does anything else, since a long turn may be preempted.
local actions = {}

function actions.mark(run: Run, step: Step)
    mark(run, step.tag)
end

function actions.claim(run: Run, step: Step)
    if run.self.state.total % 2 == 0 then
        error({ code = "exists", message = "sold out" })
    end
    mark(run, step.tag)
end

function actions.bump(run: Run, step: Step)
    local total = run.self.state.total
    world.sleep(step.ms, { hold = false })
    run.self.state.total = total + 1
    mark(run, step.tag)
end

function actions.read(_: Run, step: Step, note: Note)
    local view = world.read(step.id, step.opts)
    note.ended = world.now()
    note.views = { describe(view) }
end

function actions.read_all(_: Run, step: Step, note: Note)
    local views = world.read_all(step.ids, step.opts)
    note.ended, note.views = world.now(), {}
    for index, view in views do
        note.views[index] = describe(view)
    end
end

function actions.count(_: Run, step: Step, note: Note)
    local count, version, age_ms = world.count(step.id, step.item, step.opts)
    note.ended = world.now()
    note.views = { { id = step.id, version = version, age_ms = age_ms, items = { [step.item] = count } } }
end

function actions.items(_: Run, step: Step, note: Note)
    local items, version, age_ms = world.items(step.id, step.opts)
    note.ended = world.now()
    note.views = { { id = step.id, version = version, age_ms = age_ms, items = if next(items) then items else nil } }
end

function actions.write(_: Run, step: Step, note: Note)
    if step.guarded then
        note.base = world.read(step.id).version
    end
    note.version = world.write(step.id, { add = step.add, if_version = note.base }, step.opts)
end

function actions.call(run: Run, step: Step, note: Note)
    local notes = world.call(step.id, step.name or "run", step.handler, step.opts)
    note.signature = notes[#notes].signature
    table.move(notes, 1, #notes, #run.notes + 1, run.notes)
end

function actions.send(run: Run, step: Step)
    world.send(step.id, "run", stamped(step.handler))
    mark(run, step.tag)
end

function actions.trade(run: Run, step: Step, note: Note)
    local traded = run.traded
    if not traded then
        world.trade({ with = step.with, give = step.give, take = step.take }, step.opts)
        return
    end
    run.traded, note.began = nil, traded.began
    if not traded.ok then
        error(traded.problem)
    end
end

function actions.all(run: Run, step: Step, _: Note, all_actions: any)
    local branches = {}
    for index, steps in step.branches do
        branches[index] = function()
            run_steps(all_actions, run, steps)
            return index
        end
    end
    for index, result in world.all(branches, { hold = false }) do
        assert(result == index, "world.all returned its results out of order")
    end
end

function actions.lock(run: Run, step: Step)
    world.lock(step.name, { hold = false })
    mark(run, step.tag)
end

function actions.sleep(_: Run, step: Step)
    world.sleep(step.ms, { hold = false })
end

function actions.spin(_: Run, step: Step)
    for _ = 1, step.rounds do
    end
end

function actions.emit(run: Run, step: Step)
    world.emit("step", step.tag)
    print("emitted", step.tag)
    mark(run, step.tag)
end

function actions.watch(run: Run, step: Step)
    world.watch(step.id, "_seen", { max_hz = step.max_hz })
    mark(run, step.tag)
end

function actions.unwatch(run: Run, step: Step)
    world.unwatch(step.id)
    mark(run, step.tag)
end

function actions.after(run: Run, step: Step)
    local name, id = table.unpack(string.split(step.name, "/"))
    world.after(step.ms, name, stamped(step.handler), { id = id })
    mark(run, step.tag)
end

function actions.every(run: Run, step: Step)
    world.every(step.ms, "_tick", step)
    run.self.state.ticks = { left = step.times }
    mark(run, step.tag)
end

function actions.cancel(run: Run, step: Step)
    local name, id = table.unpack(string.split(step.name, "/"))
    world.cancel(name, id)
    mark(run, step.tag)
end

function actions.spawn(run: Run, step: Step)
    -- The send comes first, since it alone may be refused.
    world.send(`{string.match(run.self.id, "^[^:]*")}:{step.name}`, "run", step.handler)
    world.spawn({ name = step.name, script = "actor", state = { total = 0, diary = "", _secret = 1 } })
    mark(run, step.tag)
end

function actions.destroy()
    world.destroy()
end

local function run_handler(self: Self, event: Event, traded: Traded?): { Note }
    assert(self.state.is_ready, "an event ran before _init had succeeded")
    assert(self.state._shape == SHAPE, "an event ran before _upgrade had succeeded")
    local handler, began = event.args, if traded then traded.began else world.now()
    if handler.balks_ms and (began - handler.set_at) % WALL_STEP_MS < handler.balks_ms then
        error({ code = "refused", message = "not yet" })
    end
    -- A handler that is rebuilt on other code or with other dice signs its later marks differently.
    -- After a draw, an offer that wants anything would cover no trade. Such a handler signs with its start.
    local is_wanted = event.offer and event.offer.want and next(event.offer.want)
    local dice = if is_wanted then began % 99999 + 1 else math.random(99999)
    local run: Run = { self = self, signature = dice * 10 + EDITION, notes = {}, traded = traded }
    print("begins", handler.tag)
    run_steps(actions, run, handler.steps)
    if handler.closes then
        mark(run, handler.tag)
    end
    if handler.doomed then
        world.sleep(1, { hold = false })
        run_steps(actions, run, handler.doomed)
    end
    print("ends", handler.tag)
    if handler.doomed then
        error("doomed")
    end
    table.insert(run.notes, { tag = handler.tag, began = began, ended = world.now(), signature = run.signature })
    return run.notes
end

-- For a handler whose first step is a trade. It is plain enough for that trade to be begun before it runs.
function actor.sell(self: Self, event: Event): { Note }
    local step, began = event.args.steps[1], world.now()
    local ok, problem = pcall(world.trade :: any, { with = step.with, give = step.give, take = step.take }, step.opts)
    return run_handler(self, event, { began = began, ok = ok, problem = problem })
end

-- For a handler whose one step is a write. It takes no notes, so that the receiver can answer the client.
function actor.pass(_: Self, event: Event): number
    local step = event.args.steps[1]
    return world.write(step.id, { add = step.add })
end

actor.run = run_handler
actor._alarm = run_handler
actor._bell = run_handler

function actor._init(self: Self)
    local failures, began = self.state.failures or 0, world.now()
    if failures < 0 then
        self.state.repeats = 1
    elseif failures > 0 then
        self.state.failures = -1
    end
    world.sleep(5, { hold = false })
    write_diary(self, 0, 0)
    self.state.is_ready, self.state._shape = true, SHAPE
    assert((world.now() - began) % WALL_STEP_MS >= failures * 700, "not yet")
end

function actor._upgrade(self: Self, event: Event)
    local shape = self.state._shape
    if self.state.total % 2 == 0 then
        self.state._shape = 0
    end
    world.sleep(2, { hold = false })
    if event.args.from ~= shape or event.args.to ~= SHAPE then
        self.state.wrong_upgrades = 1
    end
    self.state._shape = event.args.to
end

function actor._tick(self: Self, event: Event)
    write_diary(self, event.args.tag, 0)
    self.state.ticks.left -= 1
    if self.state.ticks.left == 0 then
        world.cancel("_tick")
    end
    if self.state.is_ticking then
        self.state.overlaps = 1
    elseif event.args.lasts_ms then
        self.state.is_ticking = true
        world.sleep(event.args.lasts_ms, { hold = false })
        self.state.is_ticking = nil
    end
end

function actor.start_beat(self: Self, event: Event)
    world.every(event.args, "_beat")
    self.state.beats = { world.now() }
end

-- Keeps when the timer was set, and its last two ticks.
function actor._beat(self: Self)
    table.insert(self.state.beats, world.now())
    if #self.state.beats > 3 then
        table.remove(self.state.beats, 2)
    end
end

function actor.tell_time(): number
    return world.now()
end

function actor.stop_beat(self: Self): { number }
    world.cancel("_beat")
    return self.state.beats
end

function actor._seen(self: Self, event: WatchEvent)
    local note = { tag = 0, began = world.now(), ended = world.now(), views = { describe(event.view) } }
    local is_seeing = `is_seeing {event.view.id}`
    if self.state[is_seeing] then
        self.state.watch_overlaps = 1
    elseif self.state.total % 2 == 1 and event.view.version % 3 == 1 then
        self.state[is_seeing] = true
        world.sleep(event.view.version % 7 * 50 + 1, { hold = false })
        self.state[is_seeing] = nil
    elseif self.state.total % 2 == 1 then
        -- Another watch's handler may overtake this one, which must then run again.
        local seen = self.state.seen or 0
        if event.view.version % 3 == 0 then
            world.sleep(event.view.version % 7 * 50 + 1, { hold = false })
        end
        self.state.seen = seen + 1
    end
    world.emit("seen", note)
end

function actor._watch_lost()
    world.emit("lost")
end

return actor
