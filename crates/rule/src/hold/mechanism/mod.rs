//! What owners do, with each object on an owner of its own.
//!
//! A *stretch* is a handler's run from its start or a sleep to the next sleep or its end. It begins as a *draft*, which
//! holds nothing and runs again whenever the object changes. A turn that ends in a *letter*, which is a write or call, takes
//! the *gate*. Others then wait, unless they can *pass*. If the whitelist can prove what follows the letter, the letter is
//! *declared*, and the handler lets go. It is a *sharer* if it keeps some parts of the object meanwhile.
//!
//! There is no network. The target may take a letter at any time once its sender has saved it, and the same goes for
//! answers, so every delay is tried.

mod circles;
mod footprint;
mod handler;
mod lanes;
mod mistake;
mod owner;
mod questions;
mod requests;
mod starts;
mod tracer;
mod turn;
mod waits;

pub use mistake::Mistake;

use crate::hold::ids::{self, Id};
use crate::hold::program::{A, Ask, B, OBJECTS, Op, Outcome, Scenario};
use handler::{Handler, Reply, Request, Wait};
use owner::Owner;

#[derive(Clone, Copy)]
pub struct Setting<'a> {
    pub scenario: &'a Scenario,
    pub mistake: Mistake,
}

#[derive(Clone, Default, Hash)]
pub struct World {
    owners: [Owner; OBJECTS],
    /// What is saved of those that run ahead of their logs.
    logs: [Option<Owner>; OBJECTS],
    funds: u8,
    clock: i8,
    /// The fundings and ticks that have been served.
    done: Vec<Id>,
    timeouts_left: u8,
    /// The object whose owner may still fail.
    failover: Option<usize>,
    tracer: Vec<tracer::Stop>,
}

impl World {
    pub fn new(Setting { scenario, mistake }: Setting) -> World {
        let owners: [_; OBJECTS] =
            std::array::from_fn(|object| Owner { object, versions: vec![0], ..Owner::default() });
        let logs =
            std::array::from_fn(|object| scenario.lagging.contains(&object).then(|| owners[object].logged(mistake)));
        let &Scenario { coins: funds, timeouts: timeouts_left, failover, .. } = scenario;
        World { owners, logs, funds, timeouts_left, failover, ..World::default() }
    }

    pub fn steps(&self, setting: Setting) -> Vec<World> {
        let mut next = Vec::new();
        next.extend(self.open_requests(setting.scenario).filter_map(|request| self.serve(request, setting)));
        for (object, owner) in self.owners.iter().enumerate() {
            next.extend(self.saved(object).outbox.iter().filter_map(|letter| self.serve(*letter, setting)));
            for handler in &owner.handlers {
                self.resume(object, handler, setting, &mut next);
            }
            let due = owner.timers.iter().filter(|timer| timer.awaits.is_none() && owner.find(timer.id).is_none());
            next.extend(due.filter_map(|timer| self.begin(object, timer.handler(), setting)));
            self.hear_replies(object, setting.mistake, &mut next);
            next.extend((0..OBJECTS).filter_map(|other| self.update_replica(object, other, setting.scenario)));
            next.extend(self.save(object, setting.mistake));
        }
        next.extend(self.fire_watch(setting));
        next.extend(self.begin_start(setting));
        if setting.scenario.is_traced {
            self.trace(setting, &mut next);
        } else if setting.mistake != Mistake::CirclesAreNotParted {
            self.part_circles(setting, &mut next);
        }
        // A failover is no way out of a hang.
        if let Some(object) = self.failover.filter(|_| !next.is_empty()) {
            next.push(self.fail_over(object, setting.mistake));
        }
        next
    }

    /// There is none if anything is still waiting.
    pub fn outcome(&self, scenario: &Scenario) -> Option<Outcome> {
        let answer = |(id, ask): (Id, Ask)| match ask.target().map(|object| self.owners[object].reply(id)) {
            Some(Some(Reply::Done(result, _))) => Some((id, result.clone())),
            None if self.done.contains(&id) => Some((id, Vec::new())),
            _ => None,
        };
        let requests = (0..scenario.clients.len()).flat_map(|client| requests_of(scenario, client));
        let answers = requests.map(answer).collect::<Option<_>>()?;
        let is_delivered = |letter: &Request| self.owners[letter.target()].reply(letter.id).is_some();
        let is_idle = |owner: &Owner| owner.handlers.is_empty() && owner.outbox.iter().all(is_delivered);
        self.owners.iter().all(is_idle).then(|| Outcome {
            answers,
            fired: self.owners.iter().map(|owner| owner.fired.clone()).collect(),
            fields: self.owners.iter().map(|owner| owner.fields).collect(),
            goods: self.owners.iter().map(|owner| owner.goods).collect(),
            coins: self.funds - self.owners.iter().map(|owner| owner.coins).sum::<u8>(),
        })
    }

    /// How many of A's handlers wait for other objects while its gate is free.
    pub fn overlap(&self) -> usize {
        let waits = |handler: &&Handler| matches!(handler.wait, Wait::Fetch(..) | Wait::Vote | Wait::Letter(_));
        if self.is_held() { 0 } else { self.owners[A].handlers.iter().filter(waits).count() }
    }

    pub fn is_held(&self) -> bool {
        !self.owners[A].gate.is_empty()
    }

    /// Whether A has answered this request.
    pub fn has_answered(&self, id: Id) -> bool {
        self.owners[A].reply(id).is_some()
    }

    /// The object as others may know it.
    fn saved(&self, object: usize) -> &Owner {
        self.logs[object].as_ref().unwrap_or(&self.owners[object])
    }

    fn letter(&self, id: Id) -> Option<Request> {
        (0..OBJECTS).flat_map(|object| &self.saved(object).outbox).find(|letter| letter.id == id).copied()
    }

    fn sender_of(&self, id: Id) -> Option<usize> {
        self.letter(id)?.from
    }

    /// A copy with one change.
    fn with(&self, change: impl FnOnce(&mut World)) -> World {
        let mut world = self.clone();
        change(&mut world);
        world
    }

    /// What the clients have sent and not heard of.
    fn open_requests(&self, scenario: &Scenario) -> impl Iterator<Item = Request> {
        let is_open = |(id, ask): &(Id, Ask)| match ask.target() {
            Some(object) => self.saved(object).reply(*id).is_none(),
            None => !self.done.contains(id),
        };
        let is_sent = |(place, (id, _)): &(usize, (Id, Ask))| *place == 0 || (scenario.is_piped && *id == ids::PIPED.1);
        (0..scenario.clients.len())
            .flat_map(move |client| requests_of(scenario, client).filter(is_open).enumerate().filter(is_sent))
            .map(|(_, (id, ask))| Request::new(id, ask, None))
    }

    fn fire_watch(&self, setting: Setting) -> Option<World> {
        let owner = &self.owners[A];
        let is_idle = owner.gate.is_empty() && !owner.handlers.iter().any(|handler| ids::is_watch(handler.id));
        let is_due = owner.watch_runs < ids::WATCH_RUNS && owner.watch_floor <= owner.replicas[B];
        let program = setting.scenario.watch.filter(|_| is_idle && is_due)?;
        let run = Handler { first_view: owner.replicas[B], ..Handler::new(ids::of_watch(owner.watch_runs), program) };
        self.begin(A, run, setting)
    }

    /// A replica that no line could read is left alone, which saves states.
    fn update_replica(&self, object: usize, other: usize, scenario: &Scenario) -> Option<World> {
        let is_behind = other != object && self.owners[object].replicas[other] < self.saved(other).version();
        let is_read = || scenario.programs.iter().flatten().any(|op| *op == Op::View(other));
        (is_behind && is_read()).then(|| self.with(|world| world.owners[object].replicas[other] += 1))
    }

    fn save(&self, object: usize, mistake: Mistake) -> Option<World> {
        let saved = self.logs[object].as_ref()?;
        let log = self.owners[object].logged(mistake);
        (log != *saved).then(|| self.with(|world| world.logs[object] = Some(log)))
    }

    fn fail_over(&self, object: usize, mistake: Mistake) -> World {
        let mut world = World { failover: None, ..self.clone() };
        let replicas = std::array::from_fn(|other| self.saved(other).version());
        world.owners[object] = Owner { replicas, ..self.saved(object).logged(mistake) };
        for reader in world.owners.iter_mut().flat_map(|owner| &mut owner.handlers) {
            if let Wait::Fetch(other, Some(version)) = reader.wait
                && other == object
                && !self.can_answer_fetch(object, version, reader.id, mistake)
            {
                reader.wait = Wait::Fetch(object, None);
            }
        }
        world
    }
}

fn requests_of(scenario: &Scenario, client: usize) -> impl Iterator<Item = (Id, Ask)> {
    scenario.clients[client].iter().enumerate().map(move |(step, ask)| (ids::of_client(client, step), *ask))
}
