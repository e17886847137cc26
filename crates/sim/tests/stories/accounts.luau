-- Sends and timers that each carry a number. The feed says when one is saved, and when it has had its effect.

local desk = {}

local function keep(name: string, data: any)
    world.emit(name, data, { keep = true })
end

function desk.post(self: any, event: any)
    for _, job in event.args do
        if job.to then
            world.send(job.to, job.name, job)
        else
            world.after(job.ms, job.name, job, { id = if job.is_named then job.number else nil })
        end
        keep("saved", job.number)
    end
    self.state.posts = true
end

function desk.cancel(_, event: any)
    world.cancel(event.args.name, event.args.number)
end

function desk.vanish()
    world.destroy()
end

function desk.work(self: any, event: any)
    local job = event.args
    if job.wait == "lock" then
        world.lock("pen", { hold = false })
    elseif job.wait == "read" then
        world.read(job.far, { fresh = true })
    elseif job.wait ~= "none" then
        world.sleep(300, { hold = job.wait == "hold" })
    end
    if self.state.fault and job.is_frail then
        error({ code = self.state.fault, message = "out of order" })
    end
    keep("ran", job.number)
    -- Only its key tells this from the others.
    keep("tally", 1)
    if job.wait == "lock" then
        world.sleep(200, { hold = false })
        keep("tally", 1)
    end
end

desk.rare_work = desk.work

function desk._upgrade()
    world.sleep(300)
end

function desk._init()
    world.sleep(100)
end

return desk
