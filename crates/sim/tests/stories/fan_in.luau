local guild = {}

function guild.visit(self: Self): number
    self.state.visits += 1
    return self.state.visits
end

function guild.refuse()
    error("not today")
end

function guild.describe(self: Self): { visits: number }
    self.state.visits += 1
    return { visits = self.state.visits }
end

-- It calls another object, so it is no leaf.
function guild.pass_on(self: Self): number
    self.state.visits += 1
    return world.call(self.state.next, "visit")
end

local branches: { [string]: (self: Self, member: string) -> any } = {}

function branches.once(_self, member)
    return world.call(member, "visit")
end

function branches.twice(_self, member)
    return world.call(member, "visit") + world.call(member, "visit")
end

function branches.counted(self, member)
    local visits = world.call(member, "visit")
    self.state.visits += 1
    return visits
end

function branches.then_read(_self, member)
    world.write(member, { add = { visits = 1 } })
    return world.read(member, { fresh = true }).state.visits
end

function branches.then_sleep(_self, member)
    local visits = world.call(member, "visit")
    world.sleep(30, { hold = true })
    return visits
end

function branches.caught(_self, member)
    return (pcall(world.call, member, "refuse"))
end

-- Its second turn is preempted.
function branches.long(_self, member)
    local sum = world.call(member, "visit")
    for step = 1, 150_000 do
        sum += step % 2
    end
    return sum
end

function guild.fan_out(self: Self, event: Event): { any }
    local jobs = {}
    for place, plan in event.args do
        jobs[place] = function()
            return branches[plan.branch](self, plan.member)
        end
    end
    return world.all(jobs)
end

function guild.tail_write(_self: Self, event: Event)
    world.write(event.args.member, { add = { visits = 1 } })
end

function guild.tail_call(_self: Self, event: Event): any
    return world.call(event.args.member, event.args.handler)
end

function guild.count_and_call(self: Self, event: Event): any
    self.state.visits += 1
    return world.call(event.args.member, event.args.handler)
end

return guild
