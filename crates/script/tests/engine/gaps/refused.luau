-- Handlers that could overwrite a rival's change. A deploy must refuse just the marked lines.
local script = {}
local book = world.store("book")

function script.writes_back(self)
    local gold = self.state.gold
    world.sleep(100)
    self.state.gold = gold + 1 -- refused
end

function script.pays_by_an_old_rank(self, event)
    local ahead = book:ahead(5, event.avatar)
    world.sleep(100)
    book:set(event.avatar, ahead + 1) -- refused
end

function script.flashes(self)
    local old = self.state.colour
    self.state.colour = "red"
    world.sleep(100)
    self.state.colour = old -- refused
end

function script.claims(self, event)
    if self.state.owner then
        return
    end
    world.lock("deeds")
    self.state.owner = event.avatar -- refused
end

function script.respawns(self, event)
    self.state.health -= event.args
    if self.state.health <= 0 then
        world.sleep(5000)
        self.state.health = 100 -- refused
    end
end

function script.resets_what_it_has_shown(self)
    world.emit("results", self.state.scores)
    world.sleep(5000)
    self.state.scores = {} -- refused
end

function script.sleeps_under_a_lock(self)
    world.lock("gold")
    local gold = self.state.gold
    world.sleep(100)
    self.state.gold = gold * 2 -- refused
end

function script.mixes_both_reads(self)
    local best = self.state.best
    world.sleep(100)
    self.state.best = math.max(best + 1, self.state.best) -- refused
end

function script.makes_another_test(self)
    if self.state.count > 0 then
        error("taken")
    end
    world.sleep(100)
    if self.state.count < 9 then
        self.state.count = 1 -- refused
    end
end

function script.ignores_its_second_test(self, event)
    if self.state.owner then
        return
    end
    world.sleep(100)
    if self.state.owner then
        print("taken")
    end
    self.state.owner = event.avatar -- refused
end

function script.stores_a_kept_value(self)
    local count = self.state.copy
    world.sleep(100)
    self.state.count = count + 1 -- refused
end

function script.takes_the_first_job_for_its_own(self)
    if #self.state.jobs > 0 then
        return "full"
    end
    table.insert(self.state.jobs, "mine")
    world.sleep(100)
    return table.remove(self.state.jobs, 1) -- refused
end

function script.keeps_an_index(self, event)
    local at = table.find(self.state.guests, event.avatar)
    world.sleep(100)
    table.remove(self.state.guests, at) -- refused
end

function script.keeps_a_length(self, event)
    local at = #self.state.guests + 1
    world.sleep(100)
    self.state.guests[at] = event.avatar -- refused
end

function script.carries_a_value_round(self)
    local last, older
    while self.state.running do
        if older then
            self.state.count = older + 1 -- refused
        end
        older = last
        last = self.state.count
        world.sleep(100)
    end
end

function script.pays_in_one_round_and_clears_in_the_next(self, event)
    for round = 1, 2 do
        local owed = self.state.owed or 0
        if round == 1 then
            world.trade({ with = event.avatar, give = { coins = owed } })
        end
        if round == 2 then
            self.state.owed = 0 -- refused
        end
        world.sleep(100)
    end
end

function script.keeps_in_one_round_and_clears_in_the_next(self)
    local owed, kept
    while self.state.running do
        owed = self.state.owed
        if kept then
            self.state.owed = 0 -- refused
            return kept
        end
        kept = owed
        world.sleep(100)
    end
end

function script.tests_in_one_round_and_claims_in_the_next(self, event)
    for round = 1, 2 do
        world.sleep(100)
        if round == 1 then
            assert(not self.state.owner, "taken")
        else
            self.state.owner = event.avatar -- refused
        end
    end
end

function script.looks_only_at_keys_in_the_next_round(self)
    for round = 1, 2 do
        for name, owed in self.state.debts do
            if name == "bank" then
                continue
            elseif round == 1 then
                self.state.paid += owed
            else
                self.state.debts[name] = nil -- refused
            end
        end
        world.sleep(100)
    end
end

function script.writes_back_to_itself(self, event)
    local gold = self.state.gold
    world.sleep(100)
    world.write(self.id, { set = { gold = gold + 1 } }) -- refused
    world.write(self.id, { set = { [event.args] = gold } }) -- refused
end

function script.claims_inside_a_round(self, event)
    while self.state.running do
        if not self.state.owner then
            world.sleep(100)
            self.state.owner = event.avatar -- refused
        end
    end
end

function script.checks_in_a_loop(self, event)
    for _, seat in event.args do
        assert(not self.state.seats[seat], "taken")
    end
    world.sleep(100)
    self.state.seats[event.args[1]] = event.avatar -- refused
end

function script.sets_on_one_path(self, event)
    if self.state.owner then
        self.state.owner = nil
    end
    world.sleep(100)
    self.state.owner = event.avatar -- refused
end

function script.replaces_a_table_with_its_edited_copy(self, event)
    if self.state.seats[event.args] then
        return
    end
    world.sleep(100)
    local seats = table.clone(self.state.seats)
    seats[event.args] = event.avatar
    self.state.seats = seats -- refused
end

function script.renames_things(self)
    local wait, state = world["sleep"], self.state
    local gold = state.gold
    pcall(wait, 100)
    state.gold = gold + 1 -- refused
end

function script.chooses_its_wait(self, event)
    local gold = self.state.gold
    world[event.args](100)
    self.state.gold = gold + 1 -- refused
end

function script.views_itself(self)
    local view = world.read(self.id)
    world.sleep(100)
    self.state.gold = view.state.gold + 1 -- refused
end

function script.numbers_by_a_count(_, event)
    local number = book:count() + 1
    world.sleep(100)
    book:set(`ticket {number}`, event.avatar) -- refused
end

function script.branches_add(self)
    local function add()
        self.state.total += world.call("far:meter", "read") -- refused
    end
    world.all({ add, add })
end

function script.branches_share_a_read(self, event)
    local total, asks = self.state.total, {}
    for at, meter in event.args do
        asks[at] = function()
            local amount = world.call(meter, "read")
            self.state.total = total + amount -- refused
        end
    end
    world.all(asks)
end

function script.sells_after_an_old_test(self)
    if self.state.stock > 0 then
        world.sleep(100)
        self.state.stock -= 1 -- refused
        self.state.stock = math.max(0, self.state.stock - 1) -- refused
    end
end

function script.tests_an_old_value(self)
    local stock = self.state.stock
    world.sleep(100)
    if stock ~= 0 then
        self.state.stock -= 1 -- refused
    end
end

function script.sells_twice_after_one_test(self)
    assert(self.state.stock >= 2, "sold out")
    self.state.stock -= 1
    world.sleep(100)
    self.state.stock -= 1 -- refused
end

function script.tests_by_and(self)
    local function sell()
        world.lock("till")
        self.state.stock -= 1 -- refused
    end
    return self.state.stock > 0 and sell()
end

function script.seats_after_an_old_test(self, event)
    if #self.state.guests < 8 then
        world.sleep(100)
        table.insert(self.state.guests, event.avatar) -- refused
        self.state.guests[#self.state.guests + 1] = event.avatar -- refused
    end
end

function script.fills_a_cart_after_an_old_test(_, event)
    if (book:get(event.avatar) or { count = 0 }).count > 9 then
        return
    end
    world.sleep(100)
    local cart = book:get(event.avatar) or { count = 0 }
    cart.count += 1 -- refused
    book:set(event.avatar, cart) -- refused
end

function script.pays_an_old_debt(self, event)
    local debt, heir = self.state.debt, self.state.heir
    world.sleep(100)
    world.trade({ with = event.avatar, give = { coins = debt } }) -- refused
    world.trade({ with = heir, give = { crown = 1 } }) -- refused
    world.trade({ { with = "bank" }, { with = event.avatar, give = { coins = debt } } }) -- refused
    world.trade({ { with = heir, give = { crown = 1 } }, { with = "bank" } }) -- refused
    world.call(event.avatar, "credit", { coins = debt }) -- refused
    world.send(event.avatar, "credit", debt) -- refused
    world.write(event.avatar, { add = { coins = debt } }) -- refused
    self.state.debt -= debt -- refused
end

function script.sends_in_one_round_and_clears_in_the_next(self, event)
    for round = 1, 2 do
        local count = self.state.count
        if round == 1 then
            world.send(event.avatar, "count", count)
        elseif count > 0 then
            self.state.count = 0 -- refused
        end
        world.sleep(100)
    end
end

function script.emits_until_it_clears(self)
    for round = 1, 2 do
        if round == 2 and self.state.count > 0 then
            self.state.count = 0 -- refused
        else
            world.emit("count", self.state.count)
        end
        world.sleep(100)
    end
end

function script.branches_may_get_one_key(self, event)
    local asks = {}
    for at, seat in event.args do
        asks[at] = function()
            if not self.state.seats[seat] then
                local guest = world.call("hall:queue", "next")
                self.state.seats[seat] = guest -- refused
            end
        end
    end
    world.all(asks)
end

function script.files_under_an_old_number(self, event)
    local number = self.state.next
    world.sleep(100)
    book:set(`order {number}`, event.avatar) -- refused
    book:get(number).buyer = event.avatar -- refused
    self.state.orders[number] = event.avatar -- refused
    self.state.lots[number].buyer = event.avatar -- refused
    table.insert(self.state.bids[number], event.avatar) -- refused
    for _ = 1, 2 do
        self.state.seats[number] = event.avatar -- refused
        world.send(number, "pay") -- refused
    end
end

function script.has_other_effects_from_an_old_debt(self, event)
    local debt = self.state.debt
    world.sleep(100)
    world.after(10, "debt", debt) -- refused
    world.every(1000, "debt", nil, { id = debt }) -- refused
    world.cancel("debt", debt) -- refused
    world.spawn({ name = "purse", state = { coins = debt } }) -- refused
    world.emit("paid", debt, { keep = true }) -- refused
    world.emit("paid", debt, event.args) -- refused
end

function script.spends_after_another_change(self, event)
    self.state.mana = math.min(100, self.state.mana + event.args)
    if self.state.mana >= 10 then
        world.sleep(100)
        self.state.mana -= 10 -- refused
    end
end

function script.undoes_twice(self)
    if self.state.apples > 0 then
        self.state.apples -= 1
        world.sleep(100)
        self.state.apples += 1
        self.state.apples += 1 -- refused
    end
end

function script.changes_only_a_neighbour(self, event)
    local view = world.read(self.id)
    self.state.calls += 1
    world.sleep(100)
    world.send(event.avatar, "credit", view.state.debt) -- refused
end

function script.caps_in_a_loop(self)
    while self.state.health < 100 do
        world.sleep(100)
        self.state.health = math.min(100, self.state.health + 5) -- refused
    end
end

function script.sells_by_a_write(self)
    if self.state.stock > 0 then
        world.sleep(100)
        world.write(self.id, { add = { stock = -1 } }) -- refused
    end
end

function script.debt(self)
    return self.state.debt
end

function script.writes_back_its_own_answer(self)
    local debt = world.call(self.id, "debt")
    world.sleep(100)
    self.state.debt = debt + 1 -- refused
end

function script._take(self)
    self.state.stock -= 1 -- refused
end

function script.sells_by_a_call(self)
    if self.state.stock > 0 then
        world.sleep(100)
        world.call(self.id, "_take")
    end
end

function script.shifts_the_list_of_its_loop(self)
    for _, winner in self.state.queue do
        world.call("hall:bank", "pay", winner)
        table.remove(self.state.queue, 1) -- refused
    end
end

function script.writes_back_from_a_replaced_state(self)
    local old = self.state
    self.state = { gold = 0 }
    world.sleep(100)
    self.state.gold = old.gold + 1 -- refused
end

local Purse = {}
Purse.__index = Purse

function Purse.open(state)
    return setmetatable({ state = state, gold = state.gold }, Purse)
end

function Purse:save()
    self.state.gold = self.gold -- refused
end

function script.uses_a_class(self)
    local purse = Purse.open(self.state)
    world.sleep(100)
    purse:save()
end

for _, field in { "wood", "stone" } do
    script[`double_{field}`] = function(self)
        local amount = self.state[field]
        world.sleep(100)
        self.state[field] = 2 * amount -- refused
    end
end

function script.poisons_after_an_old_test(self)
    for _ = 1, 5 do
        if self.state.health <= 0 then
            break
        end
        world.sleep(1000)
        self.state.health = math.max(0, self.state.health - 3) -- refused
    end
end

function script._take_later(self)
    if self.state.stock < 5 then
        world.emit("low")
    end
    self.state.stock -= 1 -- refused
end

function script.sells_by_a_send(self)
    if self.state.stock > 0 then
        world.sleep(100)
        world.send(self.id, "_take_later")
    end
end

function script._seat(self, event)
    self.state.rider = event.args -- refused
end

function script._seat_soon(_, event)
    world.every(100, "_seat", event.args)
end

function script.seats_by_two_timers(self, event)
    if not self.state.rider then
        world.sleep(100)
        world.after(0, "_seat_soon", event.avatar)
    end
end

function script._delivered(self)
    self.state.stock -= 1 -- refused
end

function script.sells_in_a_reply(self, event)
    if self.state.stock > 0 then
        world.sleep(100)
        world.send(event.args, "deliver", nil, { reply = "_delivered" })
    end
end

function script.searches_by_a_loop(self, event)
    for _, who in self.state.claimed do
        if who == event.avatar then
            return
        end
    end
    world.sleep(100)
    for _, who in self.state.claimed do
        if who ~= "host" then
            world.emit("joined", who)
        end
    end
    table.insert(self.state.claimed, event.avatar) -- refused
end

function script.counts_by_a_loop(self, event)
    local count = 0
    for _ in self.state.claimed do
        count += 1
    end
    world.sleep(100)
    if count < 8 then
        table.insert(self.state.claimed, event.avatar) -- refused
    end
end

function script.asks_a_loop_for_any(self, event)
    for _ in self.state.claimed do
        return
    end
    world.sleep(100)
    table.insert(self.state.claimed, event.avatar) -- refused
end

function script.lets_the_state_choose_a_function(self)
    local function sell()
        world.sleep(100)
        self.state.stock -= 1 -- refused
    end
    -- selene: allow(mixed_table)
    local steps = { [0] = print, sell }
    steps[self.state.stock]()
end

function script.compares_an_old_value_with_another(self)
    local stock = self.state.stock
    world.sleep(100)
    if stock ~= self.state.reserve then
        self.state.stock -= 1 -- refused
    end
end

function script.has_another_object_test_its_level(self, event)
    if world.count(event.avatar, "key" .. self.state.level) > 0 then
        world.sleep(100)
        self.state.level += 1 -- refused
    end
end

function script.gets_ready(self, event)
    self.state.game.ready = true
    table.insert(self.state.game.players, event.avatar)
    world.store("games"):get("tag").ready = true
end

function script.polls_a_kept_table(self)
    local game, stored = self.state.game, world.store("games"):get("tag")
    while not game.ready do -- refused
        world.sleep(100)
    end
    print(stored.ready) -- refused
    print(#game.players) -- refused
    for _, player in game.players do -- refused
        print(player)
    end
    world.emit("game", { game }) -- refused
    return game -- refused
end

function script.polls_a_table_that_it_has_stored(self)
    local game = { players = {} }
    local players = game.players
    self.state.game = game
    world.sleep(100)
    print(#players) -- refused
    return game.ready -- refused
end

function script._end_round(self)
    self.state.players, self.state.phase = {}, "lobby" -- refused
end

function script.has_a_timer_drop_late_players(self)
    if self.state.phase == "lobby" and #self.state.players >= 2 then
        self.state.phase = "running"
        world.sleep(100)
        world.after(5000, "_end_round")
    end
end

function script.numbers_a_seat_by_an_old_count(self, event)
    local seat = 1
    for _ in self.state.guests do
        seat += 1
    end
    world.sleep(100)
    table.insert(self.state.guests, event.avatar) -- refused
    world.send(event.avatar, "hear", seat) -- refused
end

function script.takes_what_it_has_spent_only_after_its_sleep(self, event)
    local ticket = self.state.tickets
    world.trade({ with = event.avatar, give = { coins = self.state.debt } })
    world.call("hall:desk", "insist_on", self.state.level)
    self.state.orders[self.state.next] = event.avatar
    self.state.seat_of[event.avatar] = self.state.seats
    print(string.char(self.state.letter), self.state.stages[self.state.stage].name)
    world.sleep(100)
    self.state.debt -= 1 -- refused
    self.state.level += 1 -- refused
    self.state.next += 1 -- refused
    self.state.seats += 1 -- refused
    self.state.letter += 1 -- refused
    self.state.stage += 1 -- refused
    self.state.tickets += 1 -- refused
    return ticket
end

return script
