//! Draws a plan. Each seed first draws how much it likes each kind of step, and leaves many kinds out altogether: a
//! run of nothing but trades and deletions finds what an even mix never would.

use super::{Action, Actor, Bound, COINS, GEMS, Handler, LANE_BITS, LANE_SUPPLY, Lane, Part, Plan, Sending, Tag};
use crate::chance::{Mix, spread};
use crate::scenario::{Scenario, Trouble};
use fastrand::Rng;
use lanternfall_model::{Items, MS, Name, OPERATOR, Offer, Principal, format_name, region_of, script_object_id};

const NESTING: usize = 2;
const TIMERS: [&str; 3] = ["_alarm", "_bell", "_bell/7"];

#[derive(Clone, Copy)]
enum RequestKind {
    Event,
    Purchase,
    Bump,
    Claim,
    Write,
    Supply,
    Transfer,
    Get,
    Peek,
    Haunt,
    Deploy,
    Announce,
}

#[derive(Clone, Copy)]
enum StepKind {
    Mark,
    Claim,
    Emit,
    Send,
    Timer,
    Watch,
    Spawn,
    Read,
    ReadItems,
    Write,
    Call,
    Purchase,
    Gift,
    All,
    Lock,
    Sleep,
    Spin,
}

/// The kinds that never suspend.
const QUICK_STEPS: [StepKind; 6] =
    [StepKind::Mark, StepKind::Emit, StepKind::Send, StepKind::Timer, StepKind::Watch, StepKind::Spawn];

struct Generator<'a> {
    rng: &'a mut Rng,
    plan: Plan,
    step_mix: Mix<StepKind>,
    /// The share of calls with a timeout short enough to strike.
    impatience: f32,
    /// A loose one outlasts a failover, so that a reader's next node may still have an older replica.
    usual_bound: Bound,
}

pub fn generate(scenario: &Scenario, rng: &mut Rng) -> Plan {
    let step_mix = {
        use StepKind::*;
        let calls = [
            (Read, 8),
            (ReadItems, 6),
            (Write, 4),
            (Call, 3),
            (Purchase, 2),
            (Gift, 3),
            (All, 2),
            (Lock, 2),
            (Sleep, 2),
        ];
        let local = [(Mark, 2), (Claim, 1), (Emit, 1), (Send, 3), (Timer, 2), (Watch, 1), (Spawn, 1), (Spin, 1)];
        Mix::draw(calls.into_iter().chain(local), rng)
    };
    let request_mix = {
        use RequestKind::*;
        let changes = [
            (Event, 20),
            (Purchase, 8),
            (Bump, 3),
            (Claim, 5),
            (Write, 5),
            (Supply, 2),
            (Transfer, 4),
            (Haunt, 6),
            (Deploy, 1),
        ];
        Mix::draw(changes.into_iter().chain([(Get, 4), (Peek, 3), (Announce, 1)]), rng)
    };
    let impatience = if rng.bool() { 0.0 } else { 0.2 };
    let usual_bound = if rng.u8(..4) == 0 { Bound::Ms(5000) } else { Bound::Default };
    let mut generator = Generator { rng, plan: Plan::default(), step_mix, impatience, usual_bound };
    generator.populate(scenario.actors, scenario.has_roles);
    generator.plan.holders = vec![Principal::operator(); scenario.clients];
    if scenario.has_flood {
        generator.plan.add_flood(scenario, generator.rng);
    }
    let mut at = 0;
    for _ in 0..scenario.requests {
        // Requests come in bursts, so that they meet each other.
        let rng = &mut *generator.rng;
        at = match (rng.u8(..9), &generator.plan.flood) {
            (0 | 1, Some(flood)) => rng.u64(flood.during.clone()),
            (0..3, _) => rng.u64(..scenario.storm),
            _ => at + spread(rng, 10, 50 * MS),
        };
        let kind = request_mix.pick(rng);
        let tag = generator.request(kind);
        generator.send(tag, at, scenario.clients);
    }
    if scenario.has_roles {
        generator.plan.share_out(generator.rng);
    }
    if scenario.trouble.is_stormy() && generator.chance(0.3) {
        generator.plan.add_duel(scenario, generator.rng);
    }
    if scenario.has_market {
        generator.plan.add_market(scenario, generator.rng);
    }
    // A frame from a long storm could undo the deploy that opens the objects again.
    if scenario.trouble != Trouble::LongStorm && generator.chance(0.15) {
        generator.plan.add_rollbacks(scenario, generator.rng);
    }
    if !scenario.has_roles && generator.chance(0.5) {
        generator.plan.add_passes(scenario, generator.rng);
    }
    for _ in 0..if scenario.has_roles { 0 } else { generator.rng.u8(..6).saturating_sub(2) } {
        generator.rush(scenario);
    }
    generator.plan.sendings.sort_by_key(|sending| sending.at);
    generator.plan
}

impl Generator<'_> {
    fn chance(&mut self, share: f32) -> bool {
        self.rng.f32() < share
    }

    fn populate(&mut self, count: usize, has_roles: bool) {
        self.plan.add(&Name::default(), None, Action::Sleep { ms: 0 });
        self.plan.creators.push(OPERATOR.into());
        let salt = self.rng.u8(..);
        let mut name = |kind: &str, index: usize| match self.rng.u8(..3) {
            0 => format_name!("r{salt}-{}:{kind}{index}", self.rng.u8(..2)),
            // Only an object with a region can be a creator's. Every other actor may still be an avatar.
            _ if has_roles && (kind == "ghost" || index.is_multiple_of(2)) => format_name!("{kind}{index}-{salt}:main"),
            _ => format_name!("{kind}{index}-{salt}"),
        };
        let ids: Vec<Name> = (0..count).map(|index| name("a", index)).collect();
        self.plan.ghosts = (0..1 + count / 6).map(|index| name("ghost", index)).collect();
        for (from, id) in ids.iter().enumerate() {
            let mut items = vec![(Name::from(COINS), self.rng.u64(..30)), (GEMS.into(), 3)];
            for (to, other) in ids.iter().enumerate().filter(|(to, _)| *to != from) {
                let item = format_name!("lane{from}-{to}");
                self.plan.lanes.insert(item.clone(), Lane { from: id.clone(), to: other.clone(), trades: Vec::new() });
                items.push((item, LANE_SUPPLY));
            }
            // A large inventory is streamed by its changes.
            items.extend((0..4 * (salt % 2)).map(|number| (format_name!("ballast{number:056}"), 1)));
            let items = Items::of(items.iter().map(|(item, count)| (item.as_str(), *count)));
            self.plan.actors.push(Actor { id: id.clone(), creator: OPERATOR.into(), items });
        }
    }

    /// The first actors are the busiest.
    fn actor(&mut self) -> Name {
        let last = self.rng.usize(..self.plan.actors.len() + 2).min(self.plan.actors.len() - 1);
        self.plan.actors[self.rng.usize(..=last)].id.clone()
    }

    fn other(&mut self, than: &Name) -> Name {
        std::iter::repeat_with(|| self.actor()).find(|id| id != than).expect("there are several actors")
    }

    fn ghost(&mut self) -> Name {
        self.plan.ghosts[self.rng.usize(..self.plan.ghosts.len())].clone()
    }

    fn rank(&self, id: &Name) -> Option<usize> {
        self.plan.actors.iter().position(|actor| actor.id == *id)
    }

    fn lane(&self, from: &Name, to: &Name) -> Option<Name> {
        Some(format_name!("lane{}-{}", self.rank(from)?, self.rank(to)?))
    }

    /// Gives `trade` the next bit of a lane. There is none if either end is no actor, or the lane is used up.
    fn lane_bit(&mut self, from: &Name, to: &Name, trade: Tag) -> Option<Items> {
        let item = self.lane(from, to)?;
        let trades = &mut self.plan.lanes.get_mut(&item)?.trades;
        (trades.len() < LANE_BITS).then(|| {
            trades.push(trade);
            Items::of([(item.as_str(), 1 << (trades.len() - 1))])
        })
    }

    fn price(&mut self) -> Items {
        Items::of([(COINS, self.rng.u64(1..12))])
    }

    fn send(&mut self, tag: Tag, mut at: u64, clients: usize) {
        let changes = !matches!(self.plan.action(tag), Action::Read { .. } | Action::Announce { .. });
        let keyed = changes && self.chance(0.25);
        self.plan.steps[tag].keyed = keyed;
        self.maybe_hurry(tag);
        for _ in 0..if keyed { self.rng.u8(2..4) } else { 1 } {
            self.plan.sendings.push(Sending { at, client: self.rng.usize(..clients), tag });
            at += spread(self.rng, 10, 2000 * MS);
        }
    }

    /// One client buys from one stall again and again.
    fn rush(&mut self, scenario: &Scenario) {
        let (stall, client) = (self.actor(), self.rng.usize(..scenario.clients));
        let mut at = self.rng.u64(..scenario.storm);
        for _ in 0..self.rng.u8(4..20) {
            let buyer = self.other(&stall);
            let tag = self.sale(&stall, &buyer, None);
            self.plan.sendings.push(Sending { at, client, tag });
            at += spread(self.rng, MS, 100 * MS);
        }
    }

    fn maybe_hurry(&mut self, tag: Tag) {
        if self.chance(self.impatience) {
            self.plan.steps[tag].timeout_ms = Some(spread(self.rng, 1, 1000) as u32);
        }
    }

    fn request(&mut self, kind: RequestKind) -> Tag {
        let host = self.actor();
        let action = match kind {
            RequestKind::Event => return self.handler(&host, None, 0, false),
            RequestKind::Purchase => {
                let buyer = self.other(&host);
                return self.sale(&host, &buyer, None);
            }
            RequestKind::Bump => {
                let (opens, ms) = (self.rng.bool(), spread(self.rng, 1, 200));
                return self
                    .plan
                    .add_event(&host, opens.then_some(Action::Mark).into_iter().chain([Action::Bump { ms }]));
            }
            RequestKind::Claim => return self.plan.add_event(&host, [Action::Claim]),
            RequestKind::Haunt => return self.haunt(&host),
            RequestKind::Transfer => return self.gift(&host, None),
            RequestKind::Deploy => {
                let action = Action::Deploy { edition: self.rng.u8(1..=3) };
                return self.plan.add(&script_object_id(OPERATOR, "actor"), None, action);
            }
            RequestKind::Write => Action::Write { id: host.clone(), guarded: false, bumps: self.rng.bool(), coins: 0 },
            RequestKind::Supply => {
                Action::Write { id: host.clone(), guarded: false, bumps: false, coins: self.rng.i64(-12..12) }
            }
            RequestKind::Get => {
                let part = if self.rng.bool() { Part::Whole } else { Part::State };
                Action::Read { ids: vec![host.clone()], part, bound: Bound::Fresh }
            }
            RequestKind::Peek => {
                Action::Read { ids: vec![host.clone()], part: Part::Whole, bound: Bound::Ms(self.rng.u32(50..1000)) }
            }
            RequestKind::Announce => Action::Announce { id: self.other(&host) },
        };
        self.plan.add(&host, None, action)
    }

    /// Makes, fills, empties, reads or removes a ghost.
    fn haunt(&mut self, actor: &Name) -> Tag {
        let ghost = self.ghost();
        let gem_to =
            |with: &Name| Action::Trade { with: with.clone(), give: Items::of([(GEMS, 1)]), take: Items::NONE };
        let read = |id: &Name| Action::Read { ids: vec![id.clone()], part: Part::State, bound: Bound::Default };
        match self.rng.u8(..14) {
            0..3 => self.plan.add(
                &ghost,
                None,
                Action::Create { gems: self.rng.u64(..2), failures: self.rng.u8(..6).saturating_sub(3) },
            ),
            3..5 => self.plan.add(&ghost, None, Action::Delete),
            5 => self.plan.add_event(&ghost, [Action::Destroy]),
            6 => self.plan.add(actor, None, gem_to(&ghost)),
            7 => self.plan.add_event(actor, [gem_to(&ghost)]),
            8..10 => self.plan.add(&ghost, None, gem_to(actor)),
            10 => self.plan.add_event(&ghost, [gem_to(actor), Action::Destroy]),
            11 => self.plan.add_event(&ghost, [read(actor)]),
            _ => self.plan.add_event(actor, [read(&ghost)]),
        }
    }

    /// A handler of random steps. One whose answer no one gets is `bracketed` by marks, which show that it ran.
    fn handler(&mut self, host: &Name, parent: Option<Tag>, depth: usize, bracketed: bool) -> Tag {
        let tag = self.plan.add(host, parent, Action::Handler(Handler::default()));
        let mut handler = Handler::default();
        // A sent handler must finish even if it is suspended before it has had any effect.
        let is_sent = parent.is_some_and(|parent| matches!(self.plan.action(parent), Action::Send { .. }));
        if is_sent && self.chance(0.2) {
            let sleep = Action::Sleep { ms: spread(self.rng, 1, 400) };
            handler.steps.push(self.plan.add(host, Some(tag), sleep));
        }
        if bracketed || self.chance(0.4) {
            handler.steps.push(self.plan.add(host, Some(tag), Action::Mark));
        }
        let count = self.rng.usize(1..=[4, 2, 1][depth.min(NESTING)]);
        handler.steps.extend(self.steps(host, tag, depth, count));
        let fails = self.chance(0.06);
        handler.closes = bracketed || fails || self.holds_lock(tag) || self.chance(0.4);
        for _ in 0..if fails { self.rng.u8(1..4) } else { 0 } {
            let kind = QUICK_STEPS[self.rng.usize(..QUICK_STEPS.len())];
            handler.doomed.push(self.step(kind, host, tag, depth));
        }
        self.plan.steps[tag].action = Action::Handler(handler);
        tag
    }

    fn holds_lock(&self, handler: Tag) -> bool {
        let is_lock = |tag: &Tag| matches!(self.plan.action(*tag), Action::Lock { .. });
        (handler..self.plan.steps.len()).filter(is_lock).any(|tag| self.plan.handler_of(tag) == Some(handler))
    }

    fn steps(&mut self, host: &Name, parent: Tag, depth: usize, count: usize) -> Vec<Tag> {
        let mut steps = Vec::new();
        for _ in 0..count {
            let kind = self.step_mix.pick(self.rng);
            let tag = self.step(kind, host, parent, depth);
            steps.push(tag);
            if self.chance(0.4) {
                steps.extend(self.read_back(tag, parent));
            }
        }
        steps
    }

    /// A read of what a step has just changed or read.
    fn read_back(&mut self, step: Tag, parent: Tag) -> Option<Tag> {
        let host = self.plan.steps[step].host.clone();
        let (id, part) = match self.plan.action(step) {
            Action::Write { id, .. } => (id.clone(), Part::State),
            Action::Read { ids, part, .. } => (ids[0].clone(), part.clone()),
            Action::Call { handler } => (self.plan.steps[*handler].host.clone(), Part::State),
            Action::Trade { with, .. } => (with.clone(), self.lane(&host, with).map_or(Part::Items, Part::Count)),
            _ => return None,
        };
        let read = Action::Read { ids: vec![id.clone()], part, bound: Bound::Default };
        (id != host).then(|| self.plan.add(&host, Some(parent), read))
    }

    fn step(&mut self, kind: StepKind, host: &Name, parent: Tag, depth: usize) -> Tag {
        if matches!(kind, StepKind::Gift) {
            return self.gift(host, Some(parent));
        }
        let tag = self.plan.add(host, Some(parent), Action::Mark);
        let (other, nests) = (self.other(host), depth < NESTING);
        let anyone = if self.chance(0.1) { host.clone() } else { other.clone() };
        let action = match kind {
            StepKind::Claim => Action::Claim,
            StepKind::Spin => Action::Spin { rounds: spread(self.rng, 20_000, 600_000) },
            StepKind::Emit => Action::Emit,
            StepKind::Sleep => Action::Sleep { ms: spread(self.rng, 1, 400) },
            StepKind::Read | StepKind::ReadItems => self.read(matches!(kind, StepKind::ReadItems), host, other),
            StepKind::Write => Action::Write { id: other, guarded: self.chance(0.2), bumps: self.rng.bool(), coins: 0 },
            StepKind::Call if nests => Action::Call { handler: self.handler(&anyone, Some(tag), depth + 1, false) },
            StepKind::Purchase if nests => Action::Call { handler: self.sale(&other, host, Some(tag)) },
            StepKind::Send if nests => {
                self.plan.steps[tag].action = Action::Send { handler: 0 };
                Action::Send { handler: self.handler(&anyone, Some(tag), depth + 1, true) }
            }
            StepKind::All if nests => {
                let count = self.rng.usize(1..3);
                Action::All {
                    branches: (0..self.rng.u8(2..4)).map(|_| self.steps(host, tag, depth + 1, count)).collect(),
                }
            }
            StepKind::Spawn if nests => {
                let child = format_name!("{}:child{tag}", region_of(host));
                Action::Spawn { handler: self.handler(&child, Some(tag), NESTING, true) }
            }
            // One lock for each handler, so that only calls can wait in a circle, and those time out.
            StepKind::Lock if self.plan.handler_of(parent).is_some_and(|handler| !self.holds_lock(handler)) => {
                Action::Lock { name: if self.chance(0.8) { "till" } else { "gate" } }
            }
            StepKind::Timer if nests => {
                let name = TIMERS[self.rng.usize(..TIMERS.len())];
                match self.rng.u8(..6) {
                    0 => Action::Cancel { name },
                    1 => Action::Every {
                        ms: spread(self.rng, 10, 400),
                        times: self.rng.usize(1..6),
                        lasts_ms: self.rng.bool().then(|| spread(self.rng, 1, 600)),
                    },
                    _ => Action::After {
                        name,
                        ms: spread(self.rng, 1, 1500),
                        handler: self.handler(host, Some(tag), depth + 1, true),
                    },
                }
            }
            // Watches only point down the ranks, so that a change does not circle for ever.
            StepKind::Watch if self.rank(&other) < self.rank(host) => match self.rng.u8(..4) {
                0 => Action::Unwatch { id: other },
                kind => Action::Watch { id: other, max_hz: (kind == 1).then(|| self.rng.u32(2..30)) },
            },
            _ => Action::Mark,
        };
        if matches!(action, Action::Read { .. } | Action::Write { .. } | Action::Call { .. }) {
            self.maybe_hurry(tag);
        }
        self.plan.steps[tag].keyed =
            matches!(action, Action::Write { guarded: false, .. } | Action::Call { .. }) && self.chance(0.15);
        self.plan.steps[tag].action = action;
        tag
    }

    fn read(&mut self, items: bool, host: &Name, id: Name) -> Action {
        let bound = match self.rng.u8(..6) {
            0 => Bound::Fresh,
            1 => Bound::Ms(spread(self.rng, 5, 2000) as u32),
            _ => self.usual_bound,
        };
        let partner = self.other(&id);
        let lane = if self.rng.bool() { self.lane(&id, &partner) } else { self.lane(&partner, &id) };
        let mut ids = vec![id];
        let part = match (items, self.rng.u8(..4)) {
            (true, 0 | 1) => Part::Items,
            (true, _) => Part::Count(lane.expect("both are actors")),
            (false, 0) => {
                ids.extend((0..self.rng.u8(1..4)).map(|_| self.other(host)));
                Part::State
            }
            (false, _) => Part::State,
        };
        Action::Read { ids, part, bound }
    }

    /// A trade that needs no offer: a script's gift, or an operator's transfer.
    fn gift(&mut self, host: &Name, parent: Option<Tag>) -> Tag {
        let (tag, with) = (self.plan.add(host, parent, Action::Mark), self.other(host));
        let Some(mut give) = self.lane_bit(host, &with, tag) else {
            self.plan.steps[tag].action = Action::Write {
                id: if parent.is_some() { with } else { host.clone() },
                guarded: false,
                bumps: false,
                coins: 0,
            };
            return tag;
        };
        if self.rng.bool() {
            give = give.plus(&self.price());
        }
        // A script that takes without an offer must be denied.
        let takes = self.chance(if parent.is_none() { 0.5 } else { 0.05 });
        let take =
            if takes { self.price().plus(&self.lane_bit(&with, host, tag).unwrap_or_default()) } else { Items::NONE };
        self.plan.steps[tag].action = Action::Trade { with, give, take };
        self.maybe_hurry(tag);
        tag
    }

    /// A handler that gets an offer and trades on it, sometimes twice or past its terms.
    fn sale(&mut self, stall: &Name, buyer: &Name, parent: Option<Tag>) -> Tag {
        let tag = self.plan.add(stall, parent, Action::Handler(Handler::default()));
        let count = self.rng.usize(..5).saturating_sub(3);
        let mut steps = self.steps(stall, tag, NESTING, count);
        let (price, wanted) = (self.price(), if self.chance(0.3) { self.price() } else { Items::NONE });
        let mut offer = Offer::new(price.clone(), wanted.clone());
        let tries = if self.chance(0.15) { 2 } else { 1 };
        let together = (tries > 1 && self.rng.bool()).then(|| self.plan.add(stall, Some(tag), Action::Mark));
        let mut trades = Vec::new();
        for _ in 0..tries {
            let trade = self.plan.add(stall, together.or(Some(tag)), Action::Mark);
            trades.push(trade);
            let Some(goods) = self.lane_bit(stall, buyer, trade) else { continue };
            let swapped = if self.chance(0.3) { self.lane_bit(buyer, stall, trade) } else { None }.unwrap_or_default();
            offer.give = offer.give.plus(&swapped);
            let (take, give) = (price.plus(&swapped), goods.plus(&wanted));
            let (take, give) = match self.rng.u8(..20) {
                0 => (take.plus(&Items::of([(COINS, 1)])), give),
                1 if !wanted.is_empty() => (take, goods),
                _ => (take, give),
            };
            if tries == 1 && self.chance(0.7) {
                offer.want = offer.want.plus(&give.minus(&offer.want));
            }
            self.plan.steps[trade].action = Action::Trade { with: buyer.clone(), give, take };
            self.maybe_hurry(trade);
        }
        match together {
            Some(all) => {
                self.plan.steps[all].action =
                    Action::All { branches: trades.iter().map(|trade| vec![*trade]).collect() };
                steps.push(all);
            }
            None => steps.extend(&trades),
        }
        if self.rng.bool() {
            steps.extend(self.read_back(trades[0], tag));
        }
        let (closes, offer) = (self.holds_lock(tag) || self.rng.bool(), Some((buyer.clone(), offer)));
        self.plan.steps[tag].action = Action::Handler(Handler { steps, closes, offer, ..Handler::default() });
        tag
    }
}
