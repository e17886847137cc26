//! The owner's end of regions' streams. `lanternfall_model::streams` has the protocol.
//!
//! A change only marks its object in each stream of its region. The saved view is read when it is sent, so a stream that
//! falls behind skips versions. Emits leave with the other held outputs, and marked views after those, so that an object's
//! last emit comes before word that it is gone.
//!
//! A shard has no index of ids, since every object would pay for one. It builds one when it is first asked for a stream,
//! and keeps it for the rest of the reign.

use crate::ClientId;
use crate::context::{Context, Link};
use crate::fast_paths::FastPath;
use crate::ledger::Object;
use crate::owner::books::Books;
use crate::owner::books::outputs::{Served, Way};
use crate::owner::reading::emit_lines::{EmitLines, Next};
use crate::owner::reading::kept_back::{KeptBack, PATIENCE, must_keep_back};
use crate::table::PARTS;
use indexmap::IndexSet;
use lanternfall_log::WorldId;
use lanternfall_model::changes::{Bases, Body, Earlier, Step};
use lanternfall_model::items::SentInventories;
use lanternfall_model::messages::region_of_roster;
use lanternfall_model::protocol::{ObjectView, ToClient};
use lanternfall_model::streams::{Ask, Cursor, Emit, News, Part, Place, Round, Unchanged};
use lanternfall_model::{
    ATTACHMENT_MARK, Code, Error, MS, Map, Micros, Name, Principal, Role, SECOND, Seeded, Set, format_name,
    is_of_avatar, limits, region_of, wire,
};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Bound::Excluded;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

/// A creator's stream that has left `Paused` unanswered for this long gives way to a new one. Its node may be dead.
const SILENCE: Micros = 2 * SECOND;

/// A busy stream gives a cursor no more often than this.
const CURSOR_INTERVAL: Micros = 100 * MS;
const UNCHANGED_PER_MESSAGE: usize = 250;

/// A connection, and its number for the part.
type Key = (ClientId, u64);

enum Stage {
    /// It was asked for at this time. It waits for the index, and for the followers to confirm that this is still the owner.
    Asked(Micros),
    /// Its avatar is not in the stream's region, so it shows nothing.
    Away,
    /// It has shown the ids up to `after`.
    Listing {
        after: Option<Name>,
    },
    /// The listing has left out what was deleted up to this revision, so that must be saved.
    Listed(u64),
    Live,
}

pub struct StreamAsker<'a> {
    pub client: ClientId,
    pub holder: &'a Principal,
    pub world: WorldId,
}

/// What a stream knows that its client has.
struct Resumption {
    bases: Bases,
    /// The listing only names the objects that have not changed since this revision.
    from: Option<u64>,
    /// With the newest revision that the stream has shown or named, and the last that it has told of.
    reached: Cursor,
    told: Option<u64>,
    next_telling: Micros,
}

/// The avatar with a stream's own name. Its ids are among the region's, so it has no part of its own, and the region's part shows
/// it to a token with regions for as long as it is placed there.
#[derive(Default)]
struct Namesake {
    is_there: bool,
    /// It has come or gone, and that will count once this revision is saved.
    moved_at: Option<u64>,
    shown: BTreeSet<Name>,
}

/// The creators who are suspended. No stream shows their attachments, which would otherwise follow a player everywhere.
#[derive(Clone, Default)]
struct Suspended(Arc<Set<Name>>);

impl Suspended {
    #[inline]
    fn hides(&self, id: &Name, books: &Books) -> bool {
        let is_theirs = |object| self.0.contains(&books.kind_of(object).creator);
        !self.0.is_empty() && is_of_avatar(id) && books.saved_row(id).object.is_some_and(is_theirs)
    }
}

struct Stream {
    client: ClientId,
    round: Round,
    holder: Principal,
    region: Name,
    within: Option<Name>,
    /// Its avatar has come or gone, and that will count once this revision is saved.
    moved_at: Option<u64>,
    /// Emits of earlier spells may have a gap after them.
    spell: u64,
    namesake: Namesake,
    stage: Stage,
    sent: SentInventories,
    /// Absent for a client of 0.3.0, which takes neither changes of states nor cursors.
    resumption: Option<Resumption>,
    marked: Set<Name>,
    marked_in_order: VecDeque<Name>,
    /// Of the views since the last `Paused`, and when that was sent if it has had no answer.
    unread_bytes: usize,
    paused_at: Option<Micros>,
    kept_back: KeptBack,
    /// Those of them that the listing has passed over.
    unlisted: Set<Name>,
    lines: EmitLines,
    suspended: Suspended,
}

#[derive(Default)]
struct Index {
    /// Those with a colon, in so many parts of the table.
    ids: BTreeSet<Name>,
    parts: usize,
}

#[derive(Default)]
pub struct Streams {
    all: BTreeMap<Key, Stream>,
    by_region: Map<Name, Vec<Key>>,
    by_creator: Map<Name, usize>,
    /// Those that may have something to send.
    due: IndexSet<Key, Seeded>,
    /// Those that have kept back a view, an emit or a cursor, and are due again at the next review.
    waiting: IndexSet<Key, Seeded>,
    index: Index,
    suspended: Suspended,
    /// The schedule's count of changes to its bans, as of `suspended`.
    ban_changes: u64,
}

fn too_many_for_creator() -> Error {
    Code::Limit.because(format!("a creator may have {} streams of one shard's regions", limits::STREAMS_PER_CREATOR))
}

fn is_indexed(id: &str) -> bool {
    id.contains(':') && region_of_roster(id).is_none()
}

impl Resumption {
    fn new(world: WorldId, holder: &Principal, part: &Part, cursor: Option<Cursor>, books: &Books) -> Resumption {
        // A game server's other regions do not change what it sees of this one's objects.
        let seal = xxh3_64(&wire::encode(&(world, &part.region, holder.role, &holder.name)));
        let from = cursor.filter(|it| it.seal == seal && it.revision <= books.revision).map(|it| it.revision);
        Resumption {
            bases: Bases::new(holder),
            from,
            reached: Cursor { revision: 0, seal },
            told: None,
            next_telling: 0,
        }
    }

    /// Describes the object if the client has it as it is.
    fn pass_over(&mut self, id: &Name, books: &Books) -> Option<Unchanged> {
        let from = self.from.filter(|_| !is_of_avatar(id))?;
        let object = books.saved_row(id).object.filter(|object| object.revision <= from)?;
        self.reached.revision = self.reached.revision.max(object.revision);
        Some(Unchanged { id: id.clone(), life: object.life, version: object.version })
    }
}

impl Index {
    /// Does one step's share of the scan, and says whether it has ended.
    fn build(&mut self, books: &Books, cx: &mut Context) -> bool {
        let rows = books.objects.scan(&mut self.parts, books.capacities.due_per_step, |id, _| {
            self.ids.extend(is_indexed(id).then(|| id.clone()))
        });
        cx.rows_walked += rows as u64;
        self.parts == PARTS
    }

    /// The region's own name comes first, as it is an avatar's id.
    fn next(&self, region: &Name, after: Option<&Name>) -> Option<Name> {
        let Some(after) = after else { return Some(region.clone()) };
        let after = if after == region { format_name!("{region}:") } else { after.clone() };
        let next = self.ids.range((Excluded(after), std::ops::Bound::Unbounded)).next();
        next.filter(|id| region_of(id) == &**region).cloned()
    }

    /// The avatar and its attachments.
    fn of_avatar<'a>(&'a self, avatar: &'a Name) -> impl Iterator<Item = &'a Name> {
        let prefix = format_name!("{avatar}{ATTACHMENT_MARK}");
        std::iter::once(avatar).chain(self.ids.range(prefix.clone()..).take_while(move |id| id.starts_with(&*prefix)))
    }
}

impl Stream {
    fn tell(&self, news: News, link: &mut Link) {
        link.send_to_client(self.client, &ToClient::Stream(self.round, news));
    }

    /// A region may have an avatar's name, and that avatar's server need not be the region's.
    fn is_of_game_server(&self) -> bool {
        self.holder.role != Role::Creator && self.within.is_none()
    }

    /// Whether it shows the object to a game server of the region `home`.
    fn shows_in(&self, home: &str, id: &str) -> bool {
        let is_of_home = self.within.as_ref().unwrap_or(&self.region) == home;
        self.holder.role != Role::Creator && is_of_home && self.is_showing() && self.may_show(id)
    }

    fn is_on(&self, Way { home, only, .. }: &Way, id: &str) -> bool {
        self.shows_in(home, id) && only.as_ref().is_none_or(|only| only.contains(&self.client))
    }

    fn pause(&mut self, link: &mut Link) {
        if self.paused_at.is_none() {
            (self.paused_at, self.unread_bytes) = (Some(link.now), 0);
            self.tell(News::Paused, link);
        }
    }

    /// A stream that is not synced has promised nothing yet.
    fn tell_of_gap(&mut self, link: &mut Link) {
        if matches!(self.stage, Stage::Live) {
            self.stage = Stage::Listed(0);
            self.tell(News::GAP, link);
        }
    }

    /// Where an avatar and a region have one name, the right to either gives none to the other.
    fn may_show(&self, id: &str) -> bool {
        if self.within.is_some() {
            return is_of_avatar(id);
        }
        self.holder.reach().is_unscoped() || self.namesake.is_there || !is_of_avatar(id)
    }

    fn mark(&mut self, id: &Name) {
        if !self.marked.contains(id) {
            self.marked.insert(id.clone());
            self.marked_in_order.push_back(id.clone());
        }
    }

    fn follow_namesake(&mut self, index: &Index, books: &Books) {
        if self.within.is_some() || self.holder.reach().is_unscoped() {
            return;
        }
        let (region, namesake) = (&self.region, &mut self.namesake);
        let is_there = books.stay_of(region).is_some_and(|stay| stay.region == *region);
        if is_there == namesake.is_there {
            namesake.moved_at = None;
            return;
        }
        let moved_at = *namesake.moved_at.get_or_insert_with(|| books.revision_of(region));
        if moved_at <= books.saved_revision() {
            let mut ids = std::mem::replace(namesake, Namesake { is_there, ..Namesake::default() }).shown;
            ids.extend(index.of_avatar(region).filter(|_| is_there).cloned());
            ids.iter().for_each(|id| self.mark(id));
        }
    }

    fn is_showing(&self) -> bool {
        !matches!(self.stage, Stage::Asked(_) | Stage::Away)
    }

    /// Begins or stops showing objects, once it is saved that the avatar has come or gone. Each placing marks its avatar.
    fn follow_avatar(&mut self, books: &Books, link: &mut Link) {
        let is_there = |within: &Name| books.stay_of(&self.region).is_some_and(|stay| stay.region == *within);
        let (is_there, is_new) = (self.within.as_ref().is_none_or(is_there), matches!(self.stage, Stage::Asked(_)));
        if !is_new && is_there == self.is_showing() {
            self.moved_at = None;
            return;
        }
        let moved_at = self.moved_at.or(self.within.as_ref().map(|_| books.revision_of(&self.region)));
        self.moved_at = moved_at.filter(|revision| *revision > books.saved_revision());
        if self.moved_at.is_some() {
            return;
        }
        (self.sent, self.marked, self.marked_in_order, self.kept_back, self.unlisted) = Default::default();
        if let Some(resumption) = &mut self.resumption {
            resumption.bases = Bases::new(&self.holder);
        }
        self.stage = if is_there { Stage::Listing { after: None } } else { Stage::Away };
        if !is_there {
            self.tell(News::Away, link);
        }
    }

    /// Says whether there is such an object.
    fn show(&mut self, id: &Name, books: &Books, link: &mut Link) -> bool {
        let may_show = self.may_show(id) && !self.suspended.hides(id, books);
        if may_show && must_keep_back(id, books) {
            self.kept_back.add(id, link.now);
            self.unlisted.extend(matches!(self.stage, Stage::Listing { .. }).then(|| id.clone()));
            return true;
        }
        self.kept_back.remove(id);
        self.unlisted.remove(id);
        if !may_show {
            self.forget(id);
            return false;
        }
        let row = books.saved_row(id);
        let original = books.view_of(id, row);
        link.witness.note_original(&original);
        let (Some(object), Some(view)) = (row.object, original.for_client(&self.holder, 0)) else {
            self.forget(id);
            self.namesake.shown.remove(id);
            return false;
        };
        if self.namesake.is_there && is_of_avatar(id) {
            self.namesake.shown.insert(id.clone());
        }
        let news = self.news_of(object, view);
        link.witness.note_path_if(FastPath::ChangesForClient, || matches!(news, News::Changes { .. }));
        self.tell_of_objects(news, link);
        true
    }

    fn news_of(&mut self, &Object { life, revision, .. }: &Object, mut view: Box<ObjectView>) -> News {
        let earlier = self.resumption.as_mut().map_or(Earlier::Unkept, |Resumption { bases, reached, .. }| {
            reached.revision = reached.revision.max(revision);
            bases.exchange(&view)
        });
        let step = match earlier {
            Earlier::Unkept => {
                let items_since = self.sent.shorten(&view.id, view.version, &mut view.items);
                return News::Object { life, items_since, view };
            }
            Earlier::Nothing => None,
            Earlier::View(version, body) => Step::between((version, &body), &view.body()),
        };
        self.sent.forget(&view.id);
        let Some(step) = step else { return News::Base { life, view } };
        view.set_body(Body::LEFT_OUT);
        News::Changes { life, step, view }
    }

    fn forget(&mut self, id: &Name) {
        self.sent.forget(id);
        if let Some(resumption) = &mut self.resumption {
            resumption.bases.forget(id);
        }
    }

    fn tell_of_objects(&mut self, news: News, link: &mut Link) {
        let before = link.client_bytes;
        self.tell(news, link);
        self.unread_bytes += link.client_bytes - before;
        if self.unread_bytes >= link.capacities.step_bytes {
            self.pause(link);
        }
    }

    /// Gives the client a new cursor, if it has been shown every saved change. An avatar's part has no use for one.
    /// Says whether it has put one off.
    fn tell_of_cursor(&mut self, books: &Books, link: &mut Link) -> bool {
        let is_level = (matches!(self.stage, Stage::Live) || self.has_saved_listing(books))
            && self.within.is_none()
            && self.marked.is_empty()
            && self.kept_back.is_empty();
        let is_news = |it: &&mut Resumption| is_level && it.told != Some(it.reached.revision);
        let Some(resumption) = self.resumption.as_mut().filter(is_news) else { return false };
        if link.now < resumption.next_telling {
            return true;
        }
        resumption.told = Some(resumption.reached.revision);
        resumption.next_telling = link.now + CURSOR_INTERVAL;
        let news = News::Reached(resumption.reached);
        self.tell(news, link);
        false
    }

    /// Shows first views until the node has sent its clients `end` bytes, or until it has hidden a step's share of objects.
    /// Says whether only that has stopped it.
    fn list(&mut self, index: &Index, end: usize, books: &Books, link: &mut Link) -> bool {
        let (mut unchanged, mut may_hide) = (Vec::new(), link.capacities.due_per_step);
        while let Stage::Listing { after } = &self.stage
            && self.paused_at.is_none()
            && link.client_bytes < end
            && may_hide > 0
        {
            let Some(id) = index.next(&self.region, after.as_ref()) else {
                self.stage = Stage::Listed(books.revision);
                break;
            };
            match self.resumption.as_mut().and_then(|resumption| resumption.pass_over(&id, books)) {
                Some(object) => unchanged.push(object),
                None => may_hide -= usize::from(!self.show(&id, books, link)),
            }
            self.stage = Stage::Listing { after: Some(id) };
            if unchanged.len() == UNCHANGED_PER_MESSAGE {
                self.tell_of_objects(News::Unchanged(std::mem::take(&mut unchanged)), link);
            }
        }
        // Later news of these objects must not pass them.
        if !unchanged.is_empty() {
            link.witness.note_path(FastPath::ResumedStream);
            self.tell_of_objects(News::Unchanged(unchanged), link);
        }
        matches!(self.stage, Stage::Listing { .. }) && self.paused_at.is_none()
    }

    /// The same for the objects that have changed.
    fn show_marked(&mut self, end: usize, books: &Books, link: &mut Link) -> bool {
        while let Some(id) = self.marked_in_order.pop_front_if(|_| link.client_bytes < end && self.paused_at.is_none())
        {
            // An emit may have shown it already.
            let is_owed = self.marked.remove(&id);
            let exists = !is_owed || self.show(&id, books, link);
            if !exists && self.lines.has(&id) {
                self.lines.push(id, Next::End);
            } else if !exists {
                self.tell(News::Absent(id), link);
            }
        }
        !self.marked.is_empty() && self.paused_at.is_none()
    }

    fn has_saved_listing(&self, books: &Books) -> bool {
        matches!(self.stage, Stage::Listed(revision) if revision <= books.saved_revision())
    }

    fn can_sync(&self, books: &Books, now: Micros) -> bool {
        self.has_saved_listing(books)
            && self.marked.is_empty()
            && self.unlisted.is_empty()
            && !self.kept_back.has_overdue(now)
    }

    /// The client should have the object, and the change that an emit speaks of. Says whether its emits may go now.
    fn show_before_emit(&mut self, id: &Name, books: &Books, link: &mut Link) -> bool {
        if self.marked.contains(id) || matches!(self.stage, Stage::Listing { .. }) {
            let exists = self.show(id, books, link);
            if exists {
                self.marked.remove(id);
            }
        }
        let Some(since) = self.kept_back.since(id) else { return true };
        let is_overdue = link.now >= since + PATIENCE;
        if is_overdue {
            self.tell_of_gap(link);
        }
        is_overdue
    }

    fn tell_emit(&mut self, emit: Emit, link: &mut Link) {
        if emit.order > 0 {
            self.tell(Place::Ordered.news(&emit.id, emit.order), link);
        }
        self.tell(News::Emit(Box::new(emit)), link);
    }

    fn move_line(&mut self, id: &Name, books: &Books, link: &mut Link) {
        let may_emit = self.show_before_emit(id, books, link);
        while may_emit && let Some(next) = self.lines.pop(id, link.now) {
            match next {
                Next::Emit(emit) => self.tell_emit(emit, link),
                Next::Place(news) => self.tell(news, link),
                Next::End
                    if books.saved_row(id).object.is_some()
                        && self.may_show(id)
                        && !self.suspended.hides(id, books) => {}
                Next::End => self.tell(News::Absent(id.clone()), link),
                Next::Gap => self.tell_of_gap(link),
            }
        }
    }
}

impl Streams {
    #[inline]
    pub fn count_of(&self, id: &str) -> usize {
        if self.by_region.is_empty() { 0 } else { self.by_region.get(region_of(id)).map_or(0, Vec::len) }
    }

    /// `spell` is later than that of any emit so far. Returns the region, if a game server's stream of it has begun.
    pub fn handle_ask(
        &mut self,
        StreamAsker { client, holder, world }: StreamAsker,
        (round, ask): (Round, Ask),
        spell: u64,
        books: &mut Books,
        link: &mut Link,
    ) -> Option<Name> {
        let key = (client, round.part);
        let known = self.all.get_mut(&key).filter(|stream| stream.round.number >= round.number);
        let cursor = if let Ask::Resume(.., cursor) = ask { Some(cursor) } else { None };
        match (ask, known) {
            (Ask::Begin(_, part) | Ask::Resume(_, part, _), None) => {
                self.end(key);
                let holder = part.acting_for.as_ref().filter(|_| holder.role == Role::Operator).unwrap_or(holder);
                self.make_room(holder, link);
                if let Err(error) = self.check_begin(holder, &part) {
                    link.send_to_client(client, &ToClient::Stream(round, News::Refused(error)));
                    return None;
                }
                let resumption = cursor.map(|cursor| Resumption::new(world, holder, &part, cursor, books));
                let (holder, region, stage) = (holder.clone(), part.region, Stage::Asked(link.now));
                let (sent, marked, marked_in_order, kept_back, unlisted, lines) = Default::default();
                let (within, moved_at) = (part.within, None);
                self.begin(Stream {
                    client,
                    round,
                    holder,
                    region,
                    within,
                    moved_at,
                    spell,
                    namesake: Namesake::default(),
                    stage,
                    sent,
                    resumption,
                    marked,
                    marked_in_order,
                    unread_bytes: 0,
                    paused_at: None,
                    kept_back,
                    unlisted,
                    lines,
                    suspended: self.suspended.clone(),
                });
                *books.wants_confirmation() = true;
                return self.all.get(&key).filter(|it| it.is_of_game_server()).map(|it| it.region.clone());
            }
            (Ask::GoOn, Some(stream)) if stream.round == round => {
                stream.paused_at = None;
                self.due.insert(key);
            }
            (Ask::End, known) if known.as_ref().is_none_or(|stream| stream.round == round) => self.end(key),
            // It is from before a reset.
            _ => {}
        }
        None
    }

    #[inline]
    pub fn follow_bans<'a>(&mut self, (changes, banned): (u64, impl Iterator<Item = &'a Name>), books: &Books) {
        if std::mem::replace(&mut self.ban_changes, changes) != changes {
            self.change_suspended(Suspended(Arc::new(banned.cloned().collect())), books);
        }
    }

    /// Marks the attachments that leave the streams, or come back to them.
    #[cold]
    fn change_suspended(&mut self, suspended: Suspended, books: &Books) {
        self.index_changed_ids(books);
        let before = std::mem::replace(&mut self.suspended, suspended.clone());
        self.all.values_mut().for_each(|stream| stream.suspended = suspended.clone());
        let worn = self.by_region.keys().flat_map(|avatar| self.index.of_avatar(avatar));
        let changed = worn.filter(|id| before.hides(id, books) != suspended.hides(id, books));
        for id in BTreeSet::from_iter(changed.cloned()) {
            self.mark(&id);
        }
    }

    /// Asks the clients of creators' streams for a sign of life.
    pub fn probe_creators(&mut self, link: &mut Link) {
        let probed = self.all.values_mut().filter(|stream| stream.holder.role == Role::Creator && stream.is_showing());
        probed.for_each(|stream| stream.pause(link));
    }

    /// Ends a silent stream of a creator who has no room for another.
    fn make_room(&mut self, holder: &Principal, link: &mut Link) {
        let is_full = |creator: &&Name| self.by_creator.get(*creator) >= Some(&limits::STREAMS_PER_CREATOR);
        let Some(creator) = holder.as_creator().filter(is_full) else { return };
        let is_silent = |stream: &Stream| stream.paused_at.is_some_and(|at| link.now >= at + SILENCE);
        let mut own = self.all.iter().filter(|(_, stream)| stream.holder.as_creator() == Some(creator));
        if let Some((&key, stream)) = own.find(|(_, stream)| is_silent(stream)) {
            stream.tell(News::Refused(too_many_for_creator()), link);
            self.end(key);
        }
    }

    fn check_begin(&self, holder: &Principal, part: &Part) -> Result<(), Error> {
        // A creator may watch any object, but is not told where avatars are.
        if holder.role != Role::Creator || part.within.is_some() {
            holder.check_region(part.within.as_ref().unwrap_or(&part.region))?;
        }
        let own = holder.as_creator().and_then(|creator| self.by_creator.get(creator));
        let (most, most_of_region) = (limits::STREAMS_PER_CREATOR, limits::STREAMS_PER_REGION);
        if own.is_some_and(|own| *own >= most) {
            return Err(too_many_for_creator());
        }
        // Creators leave room for game servers.
        let share = if holder.role == Role::Creator { 2 } else { 1 };
        if self.count_of(&part.region) >= most_of_region / share || self.all.len() >= limits::STREAMS / share {
            return Err(Code::Overloaded.because(format!("{} or its shard has too many streams", part.region)));
        }
        Ok(())
    }

    fn begin(&mut self, stream: Stream) {
        let key = (stream.client, stream.round.part);
        if let Some(creator) = stream.holder.as_creator() {
            *self.by_creator.entry(creator.clone()).or_default() += 1;
        }
        self.by_region.entry(stream.region.clone()).or_default().push(key);
        self.all.insert(key, stream);
        self.due.insert(key);
    }

    fn end(&mut self, key: Key) {
        let Some(stream) = self.all.remove(&key) else { return };
        if let Some(creator) = stream.holder.as_creator() {
            *self.by_creator.get_mut(creator).expect("counted when it began") -= 1;
        }
        let keys = self.by_region.get_mut(&stream.region).expect("listed when it began");
        keys.retain(|other| *other != key);
        if keys.is_empty() {
            self.by_region.remove(&stream.region);
        }
    }

    pub fn handle_client_closed(&mut self, client: ClientId) {
        let keys = Vec::from_iter(self.all.range((client, 0)..=(client, u64::MAX)).map(|(key, _)| *key));
        keys.into_iter().for_each(|key| self.end(key));
    }

    /// Call it before the books' `changed_ids` are taken.
    #[inline]
    pub fn index_changed_ids(&mut self, books: &Books) {
        if self.index.parts == 0 {
            return;
        }
        for id in books.changed_ids.iter().filter(|id| is_indexed(id)) {
            match books.objects.get(id) {
                Some(_) => self.index.ids.insert(id.clone()),
                None => self.index.ids.remove(id),
            };
        }
    }

    fn for_each_of(&mut self, region: &str, mut visit: impl FnMut(&mut Stream)) {
        for key in self.by_region.get(region).into_iter().flatten() {
            visit(self.all.get_mut(key).expect("a region lists only streams that have not ended"));
            self.due.insert(*key);
        }
    }

    /// The object's saved view has changed.
    #[inline]
    pub fn mark(&mut self, id: &Name) {
        if self.by_region.is_empty() || region_of_roster(id).is_some() {
            return;
        }
        self.for_each_of(region_of(id), |stream| {
            if stream.is_showing() && (stream.may_show(id) || stream.kept_back.since(id).is_some()) {
                stream.mark(id);
            }
        });
    }

    pub fn tell_game_servers(&mut self, region: &str, news: &News, link: &mut Link) {
        self.for_each_of(region, |stream| {
            if stream.is_of_game_server() {
                stream.tell(news.clone(), link);
            }
        });
    }

    /// The clients with a stream that shows the object to a game server of the region `home`.
    pub fn clients_showing(&self, home: &str, id: &str) -> BTreeSet<ClientId> {
        let keys = self.by_region.get(region_of(id)).into_iter().flatten();
        keys.filter(|key| self.all[*key].shows_in(home, id)).map(|(client, _)| *client).collect()
    }

    /// Sends an emit of one of this shard's objects. One for an avatar comes with its `way`.
    pub fn send_emit(&mut self, spell: u64, emit: &Emit, way: Option<&Way>, books: &Books, link: &mut Link) {
        if self.suspended.hides(&emit.id, books) {
            return;
        }
        self.for_each_of(region_of(&emit.id), |stream| {
            let may_hear = way.is_none_or(|way| stream.is_on(way, &emit.id));
            if spell < stream.spell || !stream.is_showing() || !stream.may_show(&emit.id) || !may_hear {
                return;
            }
            let may_go = way.is_none() && !stream.lines.has(&emit.id) && stream.show_before_emit(&emit.id, books, link);
            match may_go {
                true => stream.tell_emit(emit.clone(), link),
                false => stream.lines.push_emit(emit.clone(), way.map(|way| way.letter), link.now),
            }
        });
    }

    /// It goes among the attachment's emits, in their order.
    pub fn send_place(&mut self, place: Place, id: &Name, way: &Way, link: &mut Link) {
        let news = place.news(id, way.letter);
        self.for_each_of(region_of(id), |stream| match stream.lines.has(id) {
            _ if !stream.is_on(way, id) => {}
            true => stream.lines.push(id.clone(), Next::Place(news.clone())),
            false => stream.tell(news.clone(), link),
        });
    }

    /// The letter of an object's emit for an avatar has its receipt.
    pub fn settle_emit(&mut self, (id, avatar): (&Name, &Name), letter: u64, is_at_home: bool) {
        self.for_each_of(region_of(id), |stream| stream.lines.settle((id, avatar), letter, is_at_home));
    }

    /// Sends an emit that an avatar's shard has passed on, except to the clients that get it from its object's owner.
    pub fn pass_emit_on(&mut self, (region, spell): (&str, u64), emit: &Emit, served: &Served, link: &mut Link) {
        self.for_each_of(region, |stream| {
            if !stream.is_of_game_server() || !stream.is_showing() || spell < stream.spell {
                return;
            }
            if served.clients.contains(&stream.client) {
                let Some(number) = served.place else { return };
                stream.tell(Place::Filled.news(&emit.id, number), link);
            }
            // Such an emit's letter was stored before format 8, and later ones may have passed it.
            if stream.lines.has_kept_place && region_of(&emit.id) == region && !is_of_avatar(&emit.id) {
                stream.tell_of_gap(link);
            } else {
                stream.tell_emit(emit.clone(), link);
            }
        });
    }

    pub(super) fn has_waits(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Adds the objects whose views have been kept back for long.
    pub(super) fn review(&mut self, slow: &mut Vec<Name>, link: &mut Link) {
        for key in std::mem::take(&mut self.waiting) {
            let Some(stream) = self.all.get_mut(&key) else { continue };
            let overdue = stream.kept_back.review(link.now, slow);
            match stream.stage {
                _ if overdue.is_empty() => {}
                Stage::Live => stream.tell_of_gap(link),
                _ => stream.tell(News::GAP, link),
            }
            self.due.insert(key);
        }
    }

    /// Needs the lease, and shows nothing while a restore has closed the shard. Says whether it has left some work for the next step.
    #[inline]
    pub fn serve(&mut self, books: &Books, confirmed_at: Micros, cx: &mut Context) -> bool {
        !self.due.is_empty() && !books.is_restoring && self.serve_due(books, confirmed_at, cx)
    }

    fn serve_due(&mut self, books: &Books, confirmed_at: Micros, cx: &mut Context) -> bool {
        self.index_changed_ids(books);
        let is_built = self.index.build(books, cx);
        if !is_built {
            return true;
        }
        let link = &mut cx.link;
        let listing_end = link.client_bytes + link.capacities.step_bytes;
        let end = link.client_bytes + link.capacities.burst_bytes();
        let (mut has_more, mut served) = (false, Vec::new());
        for key in std::mem::take(&mut self.due) {
            let Some(stream) = self.all.get_mut(&key) else { continue };
            if matches!(stream.stage, Stage::Asked(at) if at > confirmed_at) {
                self.due.insert(key);
                continue;
            }
            stream.follow_avatar(books, link);
            stream.follow_namesake(&self.index, books);
            let before = link.client_bytes;
            let is_listing = stream.list(&self.index, listing_end, books, link);
            let is_behind = stream.show_marked(end, books, link);
            stream.lines.pressing().iter().for_each(|id| stream.move_line(id, books, link));
            let owes_cursor = stream.tell_of_cursor(books, link);
            if stream.can_sync(books, link.now) {
                stream.stage = Stage::Live;
                stream.tell(News::Synced, link);
            }
            if owes_cursor || !stream.kept_back.is_empty() || !stream.lines.is_empty() {
                self.waiting.insert(key);
            }
            has_more |= is_listing || is_behind;
            let awaits_move = stream.moved_at.or(stream.namesake.moved_at).is_some();
            let awaits_save = matches!(stream.stage, Stage::Listed(revision) if revision > books.saved_revision());
            if is_listing || is_behind || awaits_move || awaits_save {
                // Those that have found no room go first in the next step.
                if link.client_bytes == before { _ = self.due.insert(key) } else { served.push(key) }
            }
        }
        self.due.extend(served);
        has_more
    }
}
