//! All that clients and scripts got in one run, on one true clock. The checkers read this and nothing of the core.

use crate::asks::{self, Asks};
use crate::backups::Taken;
use crate::cluster::{ClientIndex, Cluster, RequestId, true_time_of};
use crate::faults::Victim;
use crate::scenario::Scenario;
use crate::workload::{
    Action, Bound, CLIENT_TIMEOUT_MS, Handler, LANE_SUPPLY, Part, Plan, SECRET, Tag, bazaar, fair, guild, racket,
    registry, smithy,
};
use lanternfall_client::session;
use lanternfall_model::backup::{Object, Row};
use lanternfall_model::protocol::{ObjectView, Reply};
use lanternfall_model::{Code, Error, Items, MS, Map, Micros, Name, NodeId, Packed, Value, limits};
use serde::Deserialize;
use std::collections::BTreeMap;

/// Scripts read the time in whole milliseconds, so a moment that they report may be this much too early.
pub const SCRIPT_TICK: Micros = MS;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Party {
    Client(ClientIndex),
    Object(Name),
}

/// One try at a step, and how it ended.
#[derive(Clone, Debug)]
pub struct Attempt {
    pub tag: Tag,
    pub by: Party,
    pub began: Micros,
    pub ended: Micros,
    /// Rises with `ended` within one handler, and tells apart what ended in the same millisecond.
    pub order: usize,
    pub error: Option<Error>,
    pub versions: Vec<(Name, u64)>,
    /// The `if_version` of a guarded write.
    pub base: Option<u64>,
    /// Differs between two runs of a handler.
    pub signature: Option<u64>,
    /// What a shop's handler returned.
    pub result: Name,
}

/// One view of one object.
#[derive(Clone, Debug)]
pub struct Sight {
    /// The reading step, or 0 for a watch, a follow or a final read.
    pub tag: Tag,
    pub by: Party,
    pub object: Name,
    pub version: u64,
    pub began: Micros,
    pub got_at: Micros,
    pub order: usize,
    /// `None` for a follow, which claims no age.
    pub bound: Option<Bound>,
    pub age_ms: u32,
    /// The node that answered a client's read.
    pub served_by: Option<NodeId>,
    /// The steps that the view holds, and those that it would show if it held them. Both are in order.
    pub shows: Vec<Tag>,
    pub lacks: Vec<Tag>,
    /// A trace that no single application of any step explains.
    pub oddity: Option<String>,
    /// All of the items, if the view also has the state.
    pub inventory: Option<Items>,
    /// Whether it has the private field, if it has the state.
    pub shows_secret: Option<bool>,
}

/// One line of an object's diary: a mark, a tick (with no signature) or `_init` (with no tag either).
#[derive(Clone, Copy, Debug)]
pub struct Entry {
    pub tag: Tag,
    pub signature: u64,
    pub at: Micros,
}

/// What the runner did once the world was at rest.
#[derive(Default)]
pub struct Ending {
    pub healed_at: Micros,
    pub backups: Vec<Taken>,
    /// Whether this world began as the one backup, and so holds no request that the history knows of.
    pub is_restored: bool,
    /// Every actor was then followed and written to. This is the version that the write gave it.
    pub poked: BTreeMap<Name, u64>,
    /// Every object that exists at the very end.
    pub objects: BTreeMap<Name, ObjectView>,
    /// Shops, books and buyers, which only `serial` judges.
    pub market: lanternfall_serial::Remains,
}

pub struct History<'a> {
    pub scenario: &'a Scenario,
    pub plan: &'a Plan,
    pub cluster: &'a Cluster,
    pub victim: Option<Victim>,
    pub ending: Ending,
    /// By tag.
    pub attempts: Vec<Vec<Attempt>>,
    pub sights: Vec<Sight>,
    /// Each `Emit` step that a client heard of.
    pub emits: Vec<(ClientIndex, Micros, Tag)>,
    /// By tag: whether the final state holds the step.
    pub happened: Vec<bool>,
    pub diaries: BTreeMap<Name, Vec<Entry>>,
    pub asks: Asks<'a>,
    markable: Map<Name, Vec<Tag>>,
    notes_read: Vec<Vec<Note>>,
    count: usize,
}

/// As `actor.luau` writes it.
#[derive(Clone, PartialEq, Deserialize)]
struct Note {
    tag: Tag,
    began: u64,
    ended: u64,
    error: Option<Error>,
    version: Option<u64>,
    base: Option<u64>,
    signature: Option<u64>,
    #[serde(default)]
    views: Vec<NotedView>,
}

#[derive(Clone, PartialEq, Deserialize)]
struct NotedView {
    id: Name,
    version: u64,
    age_ms: u32,
    marks: Option<String>,
    secret: Option<u64>,
    items: Option<BTreeMap<Name, u64>>,
}

fn parse<T: serde::de::DeserializeOwned>(value: &Packed) -> T {
    serde_json::from_value(value.to_json()).unwrap_or_else(|cause| panic!("{cause} in {}", value.to_json()))
}

pub fn number_in(state: &Packed, field: &str) -> u64 {
    if let Value::Number(number) = Value::read(state.field(field.as_bytes())) { number as u64 } else { 0 }
}

pub fn view_of(row: &Row) -> ObjectView {
    let Object { creator, script, state, items, version, .. } = row.object.clone();
    ObjectView { id: row.id.clone(), script, creator, state, items, version, age_ms: 0 }
}

pub fn diary_of(object: &ObjectView) -> Vec<Entry> {
    let diary: String = parse(&Packed::from_bytes(object.state.field(b"diary")));
    let entry = |line: &str| {
        let numbers: Vec<u64> = line.split(' ').map(|number| number.parse().expect("a number")).collect();
        Entry { tag: numbers[0] as Tag, signature: numbers[1], at: true_time_of(numbers[2]) }
    };
    diary.split_terminator(';').map(entry).collect()
}

impl Plan {
    /// The rows of the objects on which steps leave traces.
    pub fn traced_rows<'a>(&'a self, backup: &'a Taken) -> impl Iterator<Item = &'a Row> {
        let has_own_checker = |id: &Name| {
            [registry::ID_END, fair::ID_END, smithy::ID_END, racket::ID_END, guild::ID_END, bazaar::ID_END]
                .iter()
                .any(|end| id.ends_with(end))
        };
        backup
            .rows()
            .filter(move |row| {
                !self.market.has(&row.id) && !has_own_checker(&row.id) && !crate::workload::square::has(&row.id)
            })
            .filter(|row| !row.id.starts_with(crate::workload::border::ID_START))
            .filter(|row| !row.id.starts_with(crate::workload::attic::ID_START))
    }
}

impl Attempt {
    /// Whether the error leaves open that the step applies.
    pub fn is_in_doubt(&self) -> bool {
        self.error.as_ref().is_some_and(|error| matches!(error.code, Code::Timeout | Code::Expired))
    }

    /// Whether the error comes from load, a fault or a wait, and not from what the step asked.
    pub fn is_unserved(&self) -> bool {
        matches!(self.code(), Some(Code::Timeout | Code::Stale | Code::Refused | Code::Overloaded | Code::Partial))
    }

    pub fn code(&self) -> Option<Code> {
        self.error.as_ref().map(|error| error.code)
    }
}

impl Sight {
    fn sort(&mut self, tag: Tag, shown: bool) {
        let tags = if shown { &mut self.shows } else { &mut self.lacks };
        if let Err(place) = tags.binary_search(&tag) {
            tags.insert(place, tag);
        }
    }

    /// The moment by which the reader surely had the view.
    pub fn seen_by(&self) -> Micros {
        self.got_at + self.by.tick()
    }
}

impl Party {
    pub fn tick(&self) -> Micros {
        if matches!(self, Party::Object(_)) { SCRIPT_TICK } else { 0 }
    }
}

impl Bound {
    pub fn ms(self) -> Option<u32> {
        match self {
            Bound::Fresh => None,
            Bound::Default => Some(limits::DEFAULT_MAX_AGE_MS),
            Bound::Ms(ms) => Some(ms),
        }
    }
}

impl<'a> History<'a> {
    pub fn gather(
        scenario: &'a Scenario,
        plan: &'a Plan,
        cluster: &'a Cluster,
        sent: &BTreeMap<RequestId, Tag>,
        victim: Option<Victim>,
        ending: Ending,
    ) -> History<'a> {
        let mut markable: Map<Name, Vec<Tag>> = Map::default();
        for (tag, object) in plan.tags().filter_map(|tag| Some((tag, plan.marked_object(tag)?))) {
            markable.entry(object.clone()).or_default().push(tag);
        }
        let mut history = History {
            scenario,
            plan,
            cluster,
            victim,
            attempts: vec![Vec::new(); plan.steps.len()],
            sights: Vec::new(),
            emits: Vec::new(),
            happened: vec![false; plan.steps.len()],
            diaries: ending.objects.iter().map(|(id, object)| (id.clone(), diary_of(object))).collect(),
            ending: Ending::default(),
            asks: asks::gather(plan, cluster),
            markable,
            notes_read: vec![Vec::new(); plan.steps.len()],
            count: 0,
        };
        sent.iter().for_each(|(request, tag)| history.read_request(*request, *tag));
        cluster.clients().for_each(|client| history.read_follows(client));
        for backup in &ending.backups {
            let sights: Vec<_> = plan.traced_rows(backup).map(|row| history.backup_sight(backup, row, false)).collect();
            history.sights.extend(sights);
        }
        for object in ending.objects.values() {
            let now = cluster.now();
            let sight = history.client_sight(0, 0, object, true, (now, now), Some(Bound::Fresh));
            sight.shows.iter().for_each(|tag| history.happened[*tag] = true);
            history.sights.push(sight);
        }
        History { ending, ..history }
    }

    pub fn final_sights(&self) -> &[Sight] {
        &self.sights[self.sights.len() - self.ending.objects.len()..]
    }

    pub fn all_attempts(&self) -> impl Iterator<Item = &Attempt> {
        self.attempts.iter().flatten()
    }

    pub fn success(&self, tag: Tag) -> Option<&Attempt> {
        self.attempts[tag].iter().filter(|attempt| attempt.error.is_none()).min_by_key(|attempt| attempt.ended)
    }

    /// When someone outside the step's handler first learned from an answer that the step was done.
    pub fn acknowledged_at(&self, tag: Tag) -> Option<Micros> {
        self.success(tag)?;
        let answers = |tag: &Tag| {
            self.plan.steps[*tag].parent.is_none()
                || matches!(self.plan.action(*tag), Action::Write { .. } | Action::Call { .. })
        };
        let answer = self.success([tag].into_iter().chain(self.plan.ancestors(tag)).find(answers)?)?;
        Some(answer.ended + answer.by.tick())
    }

    /// Whether the attempt failed only after all the time that it allowed.
    pub fn ran_out_of_time(&self, attempt: &Attempt) -> bool {
        let step = &self.plan.steps[attempt.tag];
        let usual_ms = match (&attempt.by, &step.action) {
            (_, Action::Lock { .. }) => limits::LOCK_WAIT_MS as u32,
            (Party::Object(_), _) | (_, Action::Trade { .. } | Action::Read { bound: Bound::Ms(_), .. }) => {
                limits::DEFAULT_TIMEOUT_MS
            }
            _ => CLIENT_TIMEOUT_MS,
        };
        let allowed = u64::from(step.timeout_ms.unwrap_or(usual_ms)) * MS;
        let is_late = matches!(attempt.code(), Some(Code::Timeout | Code::Refused));
        is_late && attempt.ended - self.timed_from(attempt.tag, attempt.began) + 2 * SCRIPT_TICK >= allowed * 98 / 100
    }

    /// A step in words, for a violation's message.
    pub fn name(&self, tag: Tag) -> String {
        let step = &self.plan.steps[tag];
        let root = self.plan.ancestors(tag).last().unwrap_or(tag);
        format!("step {tag} ({} on {}, from request step {root})", step.action.summary(), step.host)
    }

    /// A backup counts as a fresh read by the operator.
    pub fn backup_sight(&self, backup: &Taken, row: &Row, items: bool) -> Sight {
        let view = ObjectView { version: backup.versions[&row.id], ..view_of(row) };
        self.client_sight(0, 0, &view, items, (backup.began, backup.ended), Some(Bound::Fresh))
    }

    fn next_order(&mut self) -> usize {
        self.count += 1;
        self.count
    }

    fn read_request(&mut self, request: RequestId, tag: Tag) {
        let (request, plan) = (&self.cluster.requests[request], self.plan);
        let (began, ended, object) = (request.sent_at, request.answered_at, request.object.clone());
        let (by, order) = (Party::Client(request.client), self.next_order());
        let (versions, result) = Default::default();
        let mut attempt =
            Attempt { tag, by, began, ended, order, error: None, versions, base: None, signature: None, result };
        match (request.outcome.as_ref().expect("every request has been answered"), plan.action(tag)) {
            (Err(error), _) => attempt.error = Some(error.clone()),
            (Ok(Reply::Result { result, .. }), Action::Visit(_)) => {
                attempt.result = parse::<Option<Name>>(result).unwrap_or_default()
            }
            // Its write counts as done when the client hears so.
            (Ok(Reply::Result { result, version }), Action::Handler(Handler { passes: true, steps, .. })) => {
                let written = plan.marked_object(steps[0]).expect("it is a write").clone();
                let (by, versions) = (Party::Object(object.clone()), vec![(written, parse(result))]);
                let calls = self.asks[&tag].values().flatten().filter(|it| it.call.is_some());
                let began = calls.map(|it| true_time_of(it.unix_ms)).filter(|at| *at <= ended).max();
                let (tag, began) = (steps[0], began.expect("it was witnessed"));
                self.attempts[tag].push(Attempt { tag, by, began, versions, ..attempt.clone() });
                attempt.versions.push((object, *version));
            }
            (Ok(Reply::Result { result, version }), _) => {
                let mut notes: Vec<Note> = parse(result);
                attempt.signature = notes.pop().and_then(|own| own.signature);
                attempt.versions.push((object, *version));
                for note in notes {
                    self.read_note(plan.steps[note.tag].host.clone(), note);
                }
            }
            (Ok(Reply::Version(version)), _) => attempt.versions.push((object, *version)),
            (Ok(Reply::Transferred { from_version, to_version }), Action::Trade { with, .. }) => {
                attempt.versions = vec![(object, *from_version), (with.clone(), *to_version)];
            }
            (Ok(Reply::Object(view)), Action::Read { part, bound, .. }) => {
                let sight =
                    self.client_sight(tag, request.client, view, *part == Part::Whole, (began, ended), Some(*bound));
                self.sights.push(Sight { served_by: request.answered_by, ..sight });
            }
            (Ok(Reply::Deployed { .. }), _) | (Ok(Reply::Transferred { .. } | Reply::Count(_)), Action::Visit(_)) => {}
            (Ok(reply), _) => panic!("{} was answered with {reply:?}", self.name(tag)),
        }
        self.attempts[tag].push(attempt);
    }

    fn read_follows(&mut self, client: ClientIndex) {
        for (at, event) in self.cluster.followed(client) {
            match event {
                session::Event::View { object: Some(view), .. } => {
                    let sight = self.client_sight(0, client, view, true, (*at, *at), None);
                    self.sights.push(sight);
                }
                session::Event::Emit { id, name, data } if name == "seen" => self.read_note(id.clone(), parse(data)),
                session::Event::Emit { name, data, .. } if name == "step" => {
                    self.emits.push((client, *at, parse(data)))
                }
                _ => {}
            }
        }
    }

    fn read_note(&mut self, host: Name, note: Note) {
        // A keyed resend brings the same notes again.
        if note.tag != 0 && self.notes_read[note.tag].contains(&note) {
            return;
        }
        let (tag, by, order) = (note.tag, Party::Object(host), self.next_order());
        let (began, ended) = (true_time_of(note.began), true_time_of(note.ended));
        let action = self.plan.action(tag);
        for view in &note.views {
            let bound = Some(if let Action::Read { bound, .. } = action { *bound } else { Bound::Default });
            let mut sight = blank_sight(tag, by.clone(), &view.id, view.version, view.age_ms, (began, ended));
            (sight.bound, sight.order) = (bound, order);
            if let Some(marks) = &view.marks {
                sight.shows_secret = Some(view.secret.is_some());
                let (mut counts, mut tag) = (Map::default(), 0);
                for distance in marks.chars() {
                    tag += distance as Tag;
                    *counts.entry(tag).or_default() += 1;
                }
                self.read_marks(&mut sight, counts);
            }
            let count = |item: &Name| view.items.as_ref().and_then(|items| items.get(item)).copied().unwrap_or(0);
            match action {
                Action::Read { part: Part::Count(item), .. } => {
                    self.read_lanes(&mut sight, |lane| (lane == item).then(|| count(lane)))
                }
                Action::Read { part: Part::Items, .. } => self.read_lanes(&mut sight, |lane| Some(count(lane))),
                _ => {}
            }
            self.sights.push(sight);
        }
        if tag != 0 {
            let versions = self.plan.marked_object(tag).cloned().zip(note.version).into_iter().collect();
            let (error, base, signature) = (note.error.clone(), note.base, note.signature);
            let result = Name::default();
            self.attempts[tag].push(Attempt { tag, by, began, ended, order, error, versions, base, signature, result });
            self.notes_read[tag].push(note);
        }
    }

    fn client_sight(
        &self,
        tag: Tag,
        client: ClientIndex,
        view: &ObjectView,
        items: bool,
        times: (Micros, Micros),
        bound: Option<Bound>,
    ) -> Sight {
        let mut sight =
            Sight { bound, ..blank_sight(tag, Party::Client(client), &view.id, view.version, view.age_ms, times) };
        let marks = view.state.fields().filter_map(|(field, count)| {
            let count = if let Value::Number(count) = Value::read(count) { count as u64 } else { 0 };
            Some((str::from_utf8(field.strip_prefix(b"t-")?).ok()?.parse().expect("a tag"), count))
        });
        self.read_marks(&mut sight, marks.collect());
        sight.shows_secret = Some(number_in(&view.state, SECRET) != 0);
        if items {
            self.read_lanes(&mut sight, |lane| Some(view.items.count(lane.as_bytes())));
            sight.inventory = Some(view.items.clone());
        }
        sight
    }

    fn read_marks(&self, sight: &mut Sight, mut marks: Map<Tag, u64>) {
        for tag in self.markable.get(&sight.object).into_iter().flatten() {
            let count = marks.remove(tag);
            sight.sort(*tag, count.is_some());
            if let Some(count @ 2..) = count {
                sight.oddity = Some(format!("{} applied {count} times", self.name(*tag)));
            }
        }
        if let Some(tag) = marks.keys().next() {
            sight.oddity = Some(format!("{} applied to the wrong object", self.name(*tag)));
        }
    }

    fn read_lanes(&self, sight: &mut Sight, count_of: impl Fn(&Name) -> Option<u64>) {
        for (item, lane) in &self.plan.lanes {
            let Some(count) = (lane.from == sight.object || lane.to == sight.object).then(|| count_of(item)).flatten()
            else {
                continue;
            };
            let moved = if lane.to == sight.object { count } else { LANE_SUPPLY.wrapping_sub(count) };
            lane.trades.iter().enumerate().for_each(|(bit, trade)| sight.sort(*trade, moved >> bit & 1 == 1));
            if moved >> lane.trades.len() != 0 {
                sight.oddity = Some(format!("{moved:#b} of {item} moved, by the trades {:?}", lane.trades));
            }
        }
    }
}

fn blank_sight(
    tag: Tag,
    by: Party,
    object: &Name,
    version: u64,
    age_ms: u32,
    (began, got_at): (Micros, Micros),
) -> Sight {
    let (object, shows, lacks) = (object.clone(), Vec::new(), Vec::new());
    Sight {
        tag,
        by,
        object,
        version,
        began,
        got_at,
        order: 0,
        bound: None,
        served_by: None,
        age_ms,
        shows,
        lacks,
        oddity: None,
        inventory: None,
        shows_secret: None,
    }
}

impl std::fmt::Display for Party {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Party::Client(client) => write!(f, "client {client}"),
            Party::Object(id) => write!(f, "{id}"),
        }
    }
}

impl std::fmt::Display for Sight {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Sight { by, object, version, age_ms, tag, bound, .. } = self;
        let (began, got_at) = (self.began / MS, self.got_at / MS);
        write!(
            f,
            "{by}'s view of {object} (step {tag}, {began} to {got_at} ms, version {version}, age {age_ms} ms, bound {bound:?})"
        )
    }
}
