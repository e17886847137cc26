-- Ordinary handlers that sleep or lock, and that a deploy must accept as they are.
local script = {}
local scores, carts = world.store("scores"), world.store("carts")
local PHASES = { { name = "green", ms = 4000 }, { name = "amber", ms = 1000 }, { name = "red", ms = 5000 } }

local function add(counts, key, amount)
    counts[key] = (counts[key] or 0) + amount
end

local function nap(ms)
    world.sleep(ms)
end

function script.door_closes(self)
    self.state.open = true
    world.sleep(5000)
    self.state.open = false
end

function script.door_ignores_touches_while_open(self)
    if self.state.open then
        return "already open"
    end
    self.state.open = true
    world.emit("opened")
    world.sleep(5000)
    self.state.open = false
end

function script.door_closes_after_last_touch(self)
    self.state.touches += 1
    local mine = self.state.touches
    self.state.open = true
    world.sleep(5000)
    if self.state.touches == mine then
        self.state.open = false
    end
end

function script.door_closes_if_still_due(self)
    self.state.close_at = world.now() + 5000
    self.state.open = true
    world.sleep(5000)
    if world.now() >= self.state.close_at then
        self.state.open = false
    end
end

function script.door_moves_in_steps(self)
    if self.state.phase ~= "shut" then
        return
    end
    for _, phase in { "opening", "open", "closing" } do
        self.state.phase = phase
        nap(1000)
    end
    self.state.phase = "shut"
end

function script.cooldown_for_each_avatar(self, event)
    self.state.cooling = self.state.cooling or {}
    if self.state.cooling[event.avatar] then
        error({ code = "denied", message = "not yet" })
    end
    self.state.cooling[event.avatar] = true
    world.trade({ with = event.avatar, give = { apple = 1 } })
    world.sleep(60000)
    self.state.cooling[event.avatar] = nil
end

function script.cooldown_by_a_made_key(self, event)
    local key = `{event.avatar}/{event.args.spell}`
    assert(not self.state.cooling[key], "cooling down")
    self.state.cooling[key] = world.now()
    world.sleep(3000)
    self.state.cooling[key] = nil
end

function script.cooldown_in_a_store(_, event)
    if carts:get(event.avatar) then
        return
    end
    carts:set(event.avatar, true)
    world.sleep(3000)
    carts:set(event.avatar, nil)
end

function script.busy_flag_is_cleared_after_an_error(self, event)
    if self.state.busy then
        return "busy"
    end
    self.state.busy = true
    local is_done, problem = pcall(function()
        world.sleep(100)
        world.call(event.args, "work")
    end)
    self.state.busy = false
    assert(is_done, problem)
end

function script.buff_wears_off(self, event)
    local boost = self.state.boosts[event.args]
    self.state.speed += boost
    world.sleep(10000)
    self.state.speed -= boost
end

function script.buff_in_longhand(self)
    local boost = self.state.speed // 2
    self.state.speed = self.state.speed + boost
    world.sleep(10000)
    self.state.speed = self.state.speed - boost
end

function script.poison_ticks(self)
    for _ = 1, 5 do
        world.sleep(1000)
        if self.state.health <= 0 then
            break
        end
        self.state.health = math.max(0, self.state.health - 3)
    end
end

function script.health_regenerates(self)
    while self.state.health < self.state.max_health do
        local health = self.state.health
        self.state.health = math.min(self.state.max_health, health + 5)
        world.sleep(1000)
    end
end

function script.apple_grows_back(self, event)
    if self.state.apples == 0 then
        return "bare"
    end
    self.state.apples -= 1
    world.trade({ with = event.avatar, give = { apple = 1 } })
    world.sleep(30000)
    self.state.apples += 1
end

function script.countdown_by_a_counter(self)
    if self.state.phase ~= "lobby" then
        return
    end
    self.state.phase = "counting"
    for left = self.state.seconds, 1, -1 do
        world.emit("tick", left)
        world.sleep(1000)
    end
    self.state.phase = "playing"
end

function script.countdown_in_the_state(self)
    self.state.left = 10
    while self.state.left > 0 and not self.state.cancelled do
        world.sleep(1000)
        self.state.left -= 1
    end
    self.state.left = nil
end

function script.countdown_shows_its_counter(self)
    for left = 10, 0, -1 do
        self.state.shown = left
        world.sleep(1000)
    end
end

function script.traffic_light(self)
    for _, phase in ipairs(PHASES) do
        self.state.colour = phase.name
        world.sleep(phase.ms)
    end
end

function script.fan_spins(self)
    if self.state.running then
        return
    end
    self.state.running = true
    while self.state.running do
        self.state.angle = (self.state.angle + 10) % 360
        world.sleep(100)
    end
end

function script.guard_patrols(self)
    while self.state.running do
        local step = self.state.step
        if step > 9 then
            self.state.step = 0
        else
            self.state.step = step + 1
        end
        world.sleep(100)
    end
end

function script.tank_overflows(self)
    while self.state.running do
        local level = self.state.level
        if level > 10 then
            self.state.level = 0
        else
            world.emit("level", level)
        end
        world.sleep(100)
    end
end

function script.ball_wraps_round(self)
    while self.state.running do
        world.sleep(100)
        if self.state.ball.x > 9 then
            self.state.ball.x = 0
        end
        world.emit("ball", self.state.ball)
    end
end

function script.dead_monsters_are_swept(self)
    while self.state.running do
        for id, monster in self.state.monsters do
            if monster.health <= 0 then
                self.state.monsters[id] = nil
            else
                world.emit("roar", monster.name)
            end
        end
        world.sleep(100)
    end
end

function script.mail_is_sent_and_cleared(self)
    while self.state.running do
        for to, letter in self.state.mail do
            world.send(to, "hear", letter)
        end
        table.clear(self.state.mail)
        world.sleep(100)
    end
end

function script.mail_is_sent_in_batches(self)
    while self.state.running do
        local batch = {}
        for to, letter in self.state.mail do
            batch[to] = letter
            self.state.mail[to] = nil
        end
        world.emit("batch", batch)
        world.sleep(100)
    end
end

function script.writes_to_itself_safely(self)
    local view = world.read(self.id)
    world.sleep(100)
    world.write(self.id, { set = { gold = view.state.gold + 1 }, if_version = view.version })
    world.write(self.id, { add = { gold = view.state.prize } })
    world.write(self.id, { set = { gold = self.state.gold * 2 } })
end

function script.guest_stays_a_while(self, event)
    if #self.state.guests >= 8 then
        return "full"
    end
    table.insert(self.state.guests, event.avatar)
    world.sleep(5000)
    table.remove(self.state.guests, table.find(self.state.guests, event.avatar))
end

function script.guest_is_found_by_a_loop(self, event)
    local guests = self.state.guests
    guests[#guests + 1] = { name = event.avatar }
    world.sleep(5000)
    for at = #self.state.guests, 1, -1 do
        if self.state.guests[at].name == event.avatar then
            table.remove(self.state.guests, at)
        end
    end
end

function script.guest_is_filtered_out(self, event)
    if table.find(self.state.guests, event.avatar) then
        return
    end
    table.insert(self.state.guests, event.avatar)
    world.sleep(5000)
    local others = {}
    for _, guest in self.state.guests do
        if guest ~= event.avatar then
            table.insert(others, guest)
        end
    end
    self.state.guests = others
end

function script.queue_has_one_worker(self, event)
    table.insert(self.state.jobs, event.args)
    if self.state.working then
        return "queued"
    end
    self.state.working = true
    while #self.state.jobs > 0 do
        local job = table.remove(self.state.jobs, 1)
        self.state.current = job
        world.sleep(job.ms)
        self.state.done[#self.state.done + 1] = job.name
    end
    self.state.current, self.state.working = nil, false
end

function script.queue_by_tickets(self)
    local ticket = self.state.next_ticket
    self.state.next_ticket = ticket + 1
    repeat
        world.sleep(100)
    until self.state.serving == ticket
    self.state.serving += 1
end

function script.waits_for_a_flag(self, event)
    while self.state.rider do
        world.sleep(100)
    end
    self.state.rider = event.avatar
end

function script.tries_a_few_times(self, event)
    for _ = 1, 5 do
        if not self.state.rider then
            self.state.rider = event.avatar
            return true
        end
        world.sleep(100)
    end
    return false
end

function script.checks_again(self, event)
    if self.state.owner then
        return "taken"
    end
    world.sleep(3000)
    if not self.state.owner then
        self.state.owner = event.avatar
    end
end

function script.checks_again_by_a_helper(self, event)
    if self:is_taken() then
        return "taken"
    end
    world.lock("deeds")
    if self:is_taken() then
        return "taken"
    end
    self.state.owner = event.avatar
end

function script.is_taken(self)
    return self.state.owner ~= nil
end

function script.locks_first(self, event)
    world.lock("till")
    local price = self.state.price
    world.trade({ with = event.avatar, take = { coins = price } })
    self.state.price = price + 1
end

function script.oven_bakes(self, event)
    local id = tostring(self.state.next_id)
    self.state.next_id += 1
    self.state.loaves[id] = { baker = event.avatar, done = false }
    world.sleep(self.state.bake_ms)
    self.state.loaves[id].done = true
end

function script.round_is_scored(self)
    self.state.votes = {}
    world.sleep(30000)
    local best, most = nil, 0
    for choice, count in self.state.votes do
        if count > most then
            best, most = choice, count
        end
    end
    self.state.winner, self.state.votes = best, {}
end

function script.prize_is_paid_later(self, event)
    local prize = self.state.prize
    if (self.state.winnings[event.avatar] or 0) > 100 then
        return
    end
    world.sleep(1000)
    if (self.state.winnings[event.avatar] or 0) <= 100 then
        add(self.state.winnings, event.avatar, prize)
    end
    scores:set(event.avatar, (scores:get(event.avatar) or 0) + prize)
end

function script.record_is_updated(_, event)
    world.emit("cart", carts:get(event.avatar))
    world.sleep(1000)
    local cart = carts:get(event.avatar) or { count = 0 }
    cart.count += 1
    carts:set(event.avatar, cart)
end

function script.retries_a_call(self)
    for try = 1, 5 do
        local is_answered, rate = pcall(world.call, self.state.bank, "rate")
        if is_answered then
            self.state.rate = rate
            return
        end
        world.sleep(100 * 2 ^ try)
    end
end

function script.polls_its_members(self)
    local asks = {}
    for _, member in self.state.members do
        table.insert(asks, function()
            local score = world.call(member, "score")
            self.state.scores[member] = score
            self.state.total += score
        end)
    end
    world.all(asks)
end

function script.fills_two_caches(self)
    local function fill(field)
        return function()
            if not self.state[field] then
                local value = world.call("hall:desk", field)
                self.state[field] = value
            end
        end
    end
    world.all({ fill("rules"), fill("prices") })
end

function script.checks_asks_everyone_and_records(self)
    if self.state.total then
        return
    end
    local answers = world.all({
        function()
            return world.call("a", "count")
        end,
        function()
            return world.call("b", "count")
        end,
    })
    self.state.total = answers[1] + answers[2]
end

function script.repeats_part_of_its_test(self)
    if not self.state.open or self.state.stock <= 0 then
        return
    end
    world.sleep(100)
    if self.state.stock > 0 then
        self.state.stock -= 1
    end
end

function script.counts_what_it_has_shown(self)
    world.emit("visits", self.state.visits or 0)
    world.sleep(100)
    self.state.visits += 1
end

function script.waits_for_stock(self)
    while true do
        if self.state.stock > 0 then
            break
        end
        world.sleep(100)
    end
    self.state.stock -= 1
end

function script.burns_down(self)
    while true do
        self.state.fuel -= 1
        if self.state.fuel <= 0 then
            break
        end
        world.sleep(100)
    end
end

function script.tries_while_it_is_open(self, event)
    for _ = 1, 5 do
        if self.state.open and not self.state.rider then
            self.state.rider = event.avatar
            return
        end
        world.sleep(100)
    end
end

function script.takes_a_debt_and_pays_it_later(self, event)
    local debt, order = self.state.debt, self.state.orders[event.avatar]
    self.state.debt, self.state.orders[event.avatar] = 0, nil
    world.sleep(100)
    world.trade({ with = event.avatar, give = { coins = debt } })
    world.send(order.to, "deliver", order.goods)
end

function script.greets_its_members_slowly(self)
    for _, member in self.state.members do
        world.send(member, "greet", self.state.greeting)
        world.sleep(100)
    end
end

function script.branches_have_keys_that_differ(self)
    local asks = {}
    for at, member in self.state.members do
        asks[at] = function()
            if not self.state.names[member] then
                local name = world.call(member, "name")
                self.state.names[member] = name
            end
        end
    end
    world.all(asks, { hold = false })
end

function script.charge_comes_back_up_to_a_cap(self)
    if self.state.charges > 0 then
        self.state.charges -= 1
        world.sleep(100)
        self.state.charges = math.min(3, self.state.charges + 1)
    end
end

function script.clears_its_own_mark(self)
    local turn = self.state.turn
    self.state.thinking[turn] = true
    world.sleep(100)
    self.state.thinking[turn] = nil
end

function script.heals_its_members_slowly(self)
    for _, member in self.state.members do
        world.sleep(100)
        self.state.health[member] += 1
    end
end

function script.only_shows_and_waits_for_old_values(self, event)
    local ms = self.state.ms
    world.sleep(100)
    world.emit("closing", ms, { to = event.avatar })
    world.after(ms, "door_closes")
end

function script.asks_itself_again(self, event)
    if not world.call(self.id, "is_taken") then
        world.sleep(100)
        self.state.asked = true
        world.send(event.avatar, "hear", world.call(self.id, "is_taken"))
    end
end

function script.leaves_its_loop_after_a_removal(self)
    for at, guest in self.state.guests do
        if world.call("hall:desk", "has_left", guest) then
            table.remove(self.state.guests, at)
            break
        end
    end
end

function script._init(self)
    if not self.state.rate then
        while not pcall(world.call, "hall:bank", "open") do
            world.sleep(1000)
        end
        self.state.rate = 1
    end
end

local function has(list, wanted)
    for _, each in list do
        if each == wanted then
            return true
        end
    end
    return false
end

local function count(entries)
    local found = 0
    for _ in entries do
        found += 1
    end
    return found
end

function script.searches_and_counts_again(self, event)
    if has(self.state.guests, event.avatar) or count(self.state.guests) >= 8 then
        return
    end
    world.sleep(100)
    if has(self.state.guests, event.avatar) or count(self.state.guests) >= 8 then
        return
    end
    table.insert(self.state.guests, event.avatar)
end

function script.only_tells_its_count(self, event)
    local before = count(self.state.guests)
    world.sleep(100)
    table.insert(self.state.guests, event.avatar)
    world.emit("hear", before)
end

function script._take_if_any(self, event)
    if self.state.shelf[event.args] >= 1 then
        self.state.shelf[event.args] -= 1
    end
end

function script.leaves_its_test_to_a_timer(self, event)
    if self.state.shelf[event.avatar] > 0 then
        world.sleep(100)
        world.after(0, "_take_if_any", event.avatar)
    end
end

function script._cool(self, event)
    self.state.cooling[event.args] = nil
end

function script.has_a_timer_clear_its_flag(self, event)
    if not self.state.cooling[event.avatar] then
        self.state.cooling[event.avatar] = true
        world.sleep(100)
        world.after(5000, "_cool", event.avatar)
    end
end

function script._end_round(self)
    self.state.phase = "lobby"
end

function script.claims_a_round_and_has_a_timer_end_it(self)
    if self.state.phase == "lobby" and #self.state.players >= 2 then
        self.state.phase = "running"
        world.sleep(100)
        world.after(5000, "_end_round")
    end
end

function script.asks_another_object_again(self)
    if world.call("hall:desk", "may_climb", self.state.level) then
        world.sleep(100)
        if world.call("hall:desk", "may_climb", self.state.level) then
            self.state.level += 1
        end
    end
end

function script.keeps_an_answer(self, event)
    local price = world.call(self.state.bank, "price")
    if self.state.gold >= price then
        world.sleep(100)
        world.send(event.avatar, "hear", price)
        if self.state.gold >= price then
            self.state.gold -= price
        end
    end
end

function script.scores_a_point(self, event)
    self.state.match.points += 1
    self.state.players[event.args].points += 1
end

function script.keeps_what_no_handler_edits(self)
    local match, players = self.state.match, self.state.players
    for at = 1, #players do
        world.sleep(match.pause_ms)
        world.emit("turn", players[at].name)
    end
end

function script.keeps_a_copy(self)
    local before = table.clone(self.state.match)
    world.sleep(100)
    return self.state.match.points - before.points
end

function script.keeps_what_it_has_taken_out(self)
    local match = self.state.match
    self.state.match = { points = 0 }
    world.sleep(100)
    return match.points
end

function script.refunds_a_bid_that_was_replaced(self, event)
    local bid = { who = event.avatar }
    self.state.top = bid
    world.sleep(100)
    if self.state.top.who ~= bid.who then
        world.trade({ with = bid.who, give = { coins = 10 } })
    end
end

return script
