//! Finds a script that the shard does not have. Its home and that home's followers are asked side by side, and whichever
//! answers first serves. The work that needs the script is parked meanwhile.

use crate::context::Context;
use crate::owner::Owner;
use crate::owner::code::scripts::{Ranked, homes, no_such_script};
use crate::owner::schedule::lines::Line;
use crate::owner::schedule::queue::Work;
use crate::replica::Need;
use crate::versions::{is_deleted, is_live};
use crate::{CopyQuestion, CopySource, PeerMessage, ScriptCopy};
use lanternfall_log::Attendance;
use lanternfall_model::{Allowance, Code, Error, MS, Map, Micros, Name, NodeId, QUORUM, SECOND};

#[derive(Default)]
pub struct Lookups {
    /// By creator and script.
    all: Map<(Name, Name), Lookup>,
    next_check: Micros,
    rests_until: Micros,
    /// The lookups that may ask a home's followers again. Each answer may carry the code, and a late home is still sending them.
    repeats: Option<Allowance>,
}

impl Lookups {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn deadline(&self) -> Option<Micros> {
        (!self.is_empty()).then_some(self.next_check.max(self.rests_until))
    }

    /// Each must be passed to `advance_lookup`.
    pub fn take_all(&mut self, now: Micros) -> Map<(Name, Name), Lookup> {
        self.next_check = now + CHECK_INTERVAL;
        self.rests_until = now + self.all.len().saturating_sub(FEW_LOOKUPS) as u64 * REST_PER_LOOKUP;
        std::mem::take(&mut self.all)
    }

    /// Puts off a lookup's next question, if it has asked before and too many others are asking again.
    fn ration(&mut self, lookup: &mut Lookup, now: Micros) {
        let repeats = self.repeats.get_or_insert_with(|| Allowance::new(REPEATS_PER_SECOND, SECOND, now));
        if (1..=now).contains(&lookup.next_asking) && !repeats.take(1, now) {
            lookup.next_asking = now + ASKING_INTERVAL;
        }
    }
}

/// A line that has waited for a lookup.
pub struct Served {
    pub line: Line,
    /// Of its object, if that existed when the wait began.
    pub life: Option<u32>,
    pub failure: Option<Error>,
}

const CHECK_INTERVAL: Micros = 50 * MS;

/// How often a lookup asks a home's followers.
const ASKING_INTERVAL: Micros = 250 * MS;

const REPEATS_PER_SECOND: f64 = 100.0;

/// Each answer has all lookups checked, so with more than a few, each puts off the next check by this long.
const FEW_LOOKUPS: usize = 16;
const REST_PER_LOOKUP: Micros = 10;

const LOOKUP_TIME: Micros = 2 * SECOND;

type CopyAnswer = (CopySource, Option<ScriptCopy>, Option<Attendance>);

/// A search for a script that the shard does not have.
pub struct Lookup {
    since: Micros,
    /// Each with its life, if it exists, and when it began to wait.
    objects: Vec<(Line, Option<u32>, Micros)>,
    next_asking: Micros,
    /// What followers have said, by the script's object and the follower.
    copies: Map<(Name, NodeId), CopyAnswer>,
}

impl Lookup {
    /// The newest copy that the followers have, once enough have spoken for the home's latest reign and one membership.
    fn copy_of(&self, id: &Name, cx: &Context) -> Option<Option<&ScriptCopy>> {
        let shard = cx.link.routes.shard_of(id);
        let route = cx.link.routes.route(shard);
        let said = route.members.iter().filter_map(|member| self.copies.get(&(id.clone(), *member)));
        let said = said.filter(|(source, ..)| source.shard == shard);
        // A process that has been replaced may have missed deploys, and any other witness knows that it was.
        let is_replaced =
            |own: &Attendance| said.clone().flat_map(|(.., it)| it).any(|other| own.is_outdated_by(other));
        let current =
            said.clone().filter(|(source, _, own)| source.reign >= route.reign && !own.iter().any(is_replaced));
        let current = Vec::from_iter(current);
        let (first, ..) = current.first()?;
        let is_enough =
            current.len() + QUORUM > first.voters && current.iter().all(|(it, ..)| it.membership == first.membership);
        is_enough.then(|| current.into_iter().flat_map(|(_, copy, _)| copy).max_by_key(|copy| copy.version))
    }
}

enum Found {
    /// This node has a fresh replica of it, or the shard has the newest code already.
    AtHome,
    Copy(Ranked),
    Nothing,
}

/// Longer in a large cluster, where the script's home may have every node to answer.
fn lookup_time(cx: &Context) -> Micros {
    LOOKUP_TIME + 3 * cx.link.crowd_interval()
}

impl Owner {
    pub(in crate::owner) fn wait_for_script(
        &mut self,
        line: impl Into<Line>,
        creator: &Name,
        script: &Name,
        work: Work,
        cx: &mut Context,
    ) {
        let line = line.into();
        self.schedule.queues.park(line.clone()).insert(0, work);
        let life = line.closed_object().and_then(|id| self.books.life_of(id));
        let lookup = Lookup { since: cx.link.now, objects: Vec::new(), next_asking: 0, copies: Map::default() };
        self.code.lookups.all.entry((creator.clone(), script.clone())).or_insert(lookup).objects.push((
            line,
            life,
            cx.link.now,
        ));
        self.code.lookups.next_check = 0;
    }

    /// What fresh reads have found, or else the followers. `None` while that is under way.
    fn look_up(&self, creator: &Name, script: &Name, lookup: &mut Lookup, cx: &mut Context) -> Option<Found> {
        let (now, since) = (cx.link.now, lookup.since);
        let need = Need::of_state(None, since);
        let (mut is_known, asks_followers) = (true, now >= lookup.next_asking);
        if asks_followers {
            lookup.next_asking = now + ASKING_INTERVAL + cx.link.crowd_interval();
        }
        let position = self.code.scripts.positions.get(&(creator.clone(), Some(script.clone())));
        let bound = position.and_then(|position| self.books.kinds[*position as usize].code);
        for (id, is_own) in homes(creator, script) {
            let counts = |version, is_live| !self.passes_over(creator, script, (is_own, version), is_live);
            let miss = match cx.replicas.look(&id, need, &mut cx.link) {
                Ok((view, _)) if view.object.as_ref().is_some_and(|it| counts(it.version, is_live(&it.state))) => {
                    return is_known.then_some(Found::AtHome);
                }
                Ok(_) => continue,
                Err(miss) => miss,
            };
            let held = bound.filter(|code| code.rank.0 == is_own).map(|code| code.rank.1);
            match lookup.copy_of(&id, cx) {
                Some(Some(copy)) if Some(copy.version) <= held => return is_known.then_some(Found::AtHome),
                Some(Some(ScriptCopy { version, code: Some(code) })) if !counts(*version, !is_deleted(code)) => {
                    continue;
                }
                Some(Some(ScriptCopy { version, code: Some(code) })) => {
                    return is_known.then(|| Found::Copy(((is_own, *version), code.clone())));
                }
                Some(None) => continue,
                _ => is_known = false,
            }
            let waiter = crate::replica::Waiter::Scripts(self.books.shard);
            cx.replicas.fetch(&id, miss, Some((waiter, now + lookup_time(cx))), now);
            if asks_followers {
                let members = cx.link.routes.members(cx.link.routes.shard_of(&id)).to_vec();
                let (shard, reign, lookup) = (self.books.shard, self.books.reign, (creator.clone(), script.clone()));
                let question = Box::new(CopyQuestion { id, shard, reign, lookup, since, held });
                members.into_iter().for_each(|member| cx.link.send(member, PeerMessage::WantCopy(question.clone())));
            }
        }
        is_known.then_some(Found::Nothing)
    }

    pub fn handle_copy(
        &mut self,
        from: NodeId,
        question: CopyQuestion,
        source: CopySource,
        copy: Option<ScriptCopy>,
        attendance: Option<Attendance>,
    ) {
        let is_asked = |lookup: &&mut Lookup| (question.reign, question.since) == (self.books.reign, lookup.since);
        if let Some(lookup) = self.code.lookups.all.get_mut(&question.lookup).filter(is_asked) {
            lookup.copies.insert((question.id, from), (source, copy, attendance));
            self.code.lookups.next_check = 0;
        }
    }

    pub fn handle_script_fetched(&mut self) {
        self.code.lookups.next_check = 0;
    }

    /// Returns the lines that have waited for the lookup, if it has ended.
    pub(in crate::owner) fn advance_lookup(
        &mut self,
        creator: &Name,
        script: &Name,
        mut lookup: Lookup,
        cx: &mut Context,
    ) -> Vec<Served> {
        self.code.lookups.ration(&mut lookup, cx.link.now);
        let failure = match self.look_up(creator, script, &mut lookup, cx) {
            Some(Found::Nothing) => Some(no_such_script(script)),
            Some(found) => {
                let position = self.kind(creator, &Some(script.clone()), cx);
                if let Found::Copy(copy) = found
                    && self.is_better(position, copy.0)
                {
                    self.bind(position, copy, cx);
                }
                self.rebind(position, cx);
                self.code.scripts.kinds[position as usize].looked_up_at = Some(lookup.since);
                None
            }
            None if cx.link.now >= lookup.since + lookup_time(cx) => {
                Some(Code::Refused.because(format!("the server that keeps script {script} did not answer")))
            }
            None => {
                self.code.lookups.next_check = self.code.lookups.next_check.min(lookup.next_asking);
                self.code.lookups.all.insert((creator.clone(), script.clone()), lookup);
                return Vec::new();
            }
        };
        // One that joined later may have followed a deploy that the reads missed, so it looks again.
        let failure_for = |since| failure.clone().filter(|error| error.code != Code::NotFound || since == lookup.since);
        lookup
            .objects
            .into_iter()
            .map(|(line, life, since)| Served { line, life, failure: failure_for(since) })
            .collect()
    }
}
