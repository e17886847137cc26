//! The difference between two encoded states, so that a small change deep in a large table logs and sends only itself.
//!
//! It is found by following the values' structure, and is applied as plain edits of bytes.

use crate::editing::Edit;
use crate::facts::{RUNS, Run};
use crate::packed::{Fields, Writer, take_chunk, take_varint, with_writer};
use crate::small_bytes::SmallBytes;
use crate::{Packed, Value, prefetch};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::ops::Range;

/// How far ahead a list is searched for an element, to tell one that was added or removed from one that changed.
const LOOK_AHEAD: usize = 4;
/// An unchanged run that is shorter than this costs less to repeat than to keep.
const KEPT_BYTES_MIN: usize = 4;

/// A list of edits, in one allocation at most: two varints and a chunk for each.
#[derive(Clone, Serialize, Deserialize)]
pub struct Splices(#[serde(with = "super::spelling")] SmallBytes);

#[derive(Clone)]
pub(super) struct Edits<'a>(pub &'a [u8]);

impl<'a> Iterator for Edits<'a> {
    type Item = Edit<'a>;

    #[inline]
    fn next(&mut self) -> Option<Edit<'a>> {
        Some((take_varint(&mut self.0)? as usize, take_varint(&mut self.0)? as usize, take_chunk(&mut self.0)?))
    }
}

impl std::fmt::Debug for Splices {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        out.debug_list().entries(self.edits()).finish()
    }
}

impl Splices {
    /// If `new` is a large map that was made from `old`, only its changed fields are looked at.
    pub fn between(old: &Packed, new: &Packed) -> Splices {
        if std::ptr::eq(old.bytes(), new.bytes()) {
            return Splices(SmallBytes::constant(&[]));
        }
        with_writer(|edits| {
            let mut finder = Finder { new: new.bytes(), edits, open: Default::default(), kept: 0 };
            match old.0.facts().zip(new.0.facts()).and_then(|(old, new)| new.runs_since(old)) {
                Some(runs) => finder.runs(old.bytes(), runs),
                None => finder.value(old.bytes(), new.bytes()),
            }
            finder.close_splice();
            Splices(SmallBytes::new(edits.bytes()))
        })
    }

    fn edits(&self) -> Edits<'_> {
        Edits(self.0.get())
    }

    /// About how much log it takes.
    pub fn bytes(&self) -> usize {
        self.edits().map(|(_, _, added)| 4 + added.len()).sum()
    }

    /// Starts loading what `apply_to` will write into the processor's cache.
    pub fn prefetch(&self, value: &Packed) {
        let (Some(facts), mut rest) = (value.0.facts().filter(|_| !self.0.get().is_empty()), value.bytes()) else {
            return;
        };
        prefetch(facts);
        for (kept, dropped, _) in self.edits() {
            rest.split_off(..kept).and_then(|_| rest.split_off(..dropped)).into_iter().for_each(prefetch);
        }
    }

    /// The length that they give a value of this length. None if they reach past its end.
    pub fn length_after(&self, length: usize) -> Option<usize> {
        let (rest, done) = self.edits().try_fold((length, 0), |(rest, done), (kept, dropped, added)| {
            Some((rest.checked_sub(kept)?.checked_sub(dropped)?, done + kept + added.len()))
        })?;
        Some(done + rest)
    }

    /// `None` if they were not made from `old`.
    pub fn apply(&self, old: &Packed) -> Option<Packed> {
        old.edited(self.edits())
    }

    /// The same in place, which mostly copies nothing. After `None` the value is of no further use.
    pub fn apply_to(&self, value: &mut Packed) -> Option<()> {
        if self.0.get().is_empty() { Some(()) } else { value.edit(self.edits()) }
    }
}

/// A map's field or a list's element, which has no key.
struct Member<'a> {
    key: &'a [u8],
    /// Its bytes before its value: the key and the lengths.
    head: &'a [u8],
    value: &'a [u8],
    whole: &'a [u8],
}

/// What is left of a map or a list, and its bytes.
#[derive(Clone)]
struct Members<'a>(Value<'a>, &'a [u8]);

impl<'a> Iterator for Members<'a> {
    type Item = Member<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Member<'a>> {
        let (key, value) = match &mut self.0 {
            Value::Map(fields) => fields.next()?,
            Value::List(elements) => (&[][..], elements.next()?),
            _ => return None,
        };
        let head = &self.1[..value.as_ptr().addr() - self.1.as_ptr().addr()];
        Some(Member { key, head, value, whole: self.1.split_off(..head.len() + value.len())? })
    }
}

/// Goes through both states from front to back, so all that a splice adds is one part of the new state.
struct Finder<'a> {
    new: &'a [u8],
    edits: &'a mut Writer,
    /// The splice that may still grow.
    open: (usize, usize, Range<usize>),
    /// How much has been kept since.
    kept: usize,
}

impl Finder<'_> {
    fn keep(&mut self, bytes: &[u8]) {
        self.kept += bytes.len();
    }

    fn replace(&mut self, old: &[u8], new: &[u8]) {
        let mut kept = std::mem::take(&mut self.kept);
        if kept >= KEPT_BYTES_MIN {
            self.close_splice();
            let start = self.open.2.end + kept;
            self.open = (std::mem::take(&mut kept), 0, start..start);
        }
        let (_, dropped, added) = &mut self.open;
        *dropped += kept + old.len();
        added.end += kept + new.len();
    }

    fn close_splice(&mut self) {
        let (kept, dropped, added) = self.open.clone();
        if dropped + added.len() > 0 {
            self.edits.varint(kept);
            self.edits.varint(dropped);
            self.edits.chunk(&self.new[added]);
        }
    }

    /// Keeps what the two have in common at their ends.
    fn bytes(&mut self, old: &[u8], new: &[u8]) {
        let front = old.iter().zip(new).take_while(|(old, new)| old == new).count();
        if front == old.len().max(new.len()) {
            return self.keep(old);
        }
        let back = old[front..].iter().rev().zip(new[front..].iter().rev()).take_while(|(old, new)| old == new).count();
        self.keep(&old[..front]);
        self.replace(&old[front..old.len() - back], &new[front..new.len() - back]);
        self.keep(&old[old.len() - back..]);
    }

    fn value(&mut self, old: &[u8], new: &[u8]) {
        match (Value::read(old), Value::read(new)) {
            (olds @ Value::Map(_), news @ Value::Map(_)) | (olds @ Value::List(_), news @ Value::List(_)) => {
                self.keep(&old[..1]);
                self.members(Members(olds, &old[1..]), Members(news, &new[1..]));
            }
            _ => self.bytes(old, new),
        }
    }

    fn runs(&mut self, old: &[u8], runs: &[Run]) {
        let (new, mut old_at, mut new_at) = (self.new, 0, 0);
        let parts = runs.iter().map(|run| {
            let (old_start, old_end, new_end) = (run.old_start as usize, run.old_end as usize, run.new_end as usize);
            let both = [&old[old_start..old_end], &new[new_at + old_start - old_at..new_end]];
            both.into_iter().for_each(prefetch);
            let unchanged = &old[std::mem::replace(&mut old_at, old_end)..old_start];
            new_at = new_end;
            (unchanged, both.map(|fields| Members(Value::Map(Fields(fields)), fields)))
        });
        for (unchanged, [olds, news]) in SmallVec::<[_; RUNS]>::from_iter(parts) {
            self.keep(unchanged);
            self.members(olds, news);
        }
    }

    fn members(&mut self, mut olds: Members, mut news: Members) {
        let comes_soon = |it: &Member, among: &Members| among.clone().take(LOOK_AHEAD).any(|to| to.whole == it.whole);
        let is_next = |these: &Members, those: &Members| {
            these.clone().next().map(|it| it.whole) == those.clone().next().map(|it| it.whole)
        };
        loop {
            let (mut later_olds, mut later_news) = (olds.clone(), news.clone());
            let (Some(old), Some(new)) = (later_olds.next(), later_news.next()) else { break };
            let (is_removed, is_added) = match olds.0 {
                _ if old.whole == new.whole => {
                    self.keep(old.whole);
                    (olds, news) = (later_olds, later_news);
                    continue;
                }
                Value::Map(_) => (old.key < new.key, old.key > new.key),
                _ if is_next(&later_olds, &later_news) => (false, false),
                _ => (comes_soon(&new, &later_olds), comes_soon(&old, &later_news)),
            };
            if is_removed {
                self.replace(old.whole, &[]);
                olds = later_olds;
            } else if is_added {
                self.replace(&[], new.whole);
                news = later_news;
            } else {
                self.bytes(old.head, new.head);
                self.value(old.value, new.value);
                (olds, news) = (later_olds, later_news);
            }
        }
        self.bytes(olds.1, news.1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use fastrand::Rng;
    use serde_json::{Value as Json, json};

    fn logged(old: &Json, new: &Json) -> usize {
        let (old, new) = (Packed::from_json(old), Packed::from_json(new));
        let splices = Splices::between(&old, &new);
        let encoded = crate::wire::encode(&splices);
        let listed: Vec<(usize, usize, bytes::Bytes)> = crate::wire::decode(&encoded).unwrap();
        assert!(listed.iter().map(|(kept, dropped, added)| (*kept, *dropped, &added[..])).eq(splices.edits()));
        assert_eq!(crate::wire::decode::<Splices>(&encoded).unwrap().apply(&old), Some(new));
        encoded.len()
    }

    #[test]
    fn a_small_change_in_a_large_state_logs_little() {
        let players = Json::from_iter((0..2_000).map(|n| (format!("player{n}"), json!({ "score": n, "bag": [n, 1] }))));
        let chat = Json::from_iter((0..500).map(|n| format!("line {n}")));
        let old = json!({ "players": players, "chat": chat, "grid": vec![0; 2_000] });
        let changes: [fn(&mut Json); 6] = [
            |state| state["players"]["player700"]["score"] = json!(1.5),
            |state| state["players"]["player7a"] = json!({ "score": 0 }),
            |state| drop(state["players"].as_object_mut().unwrap().remove("player1")),
            |state| state["grid"][1_000] = json!(7),
            |state| state["chat"].as_array_mut().unwrap().insert(0, json!("first")),
            |state| {
                state["chat"].as_array_mut().unwrap().remove(0);
                state["chat"].as_array_mut().unwrap().push(json!("last"));
            },
        ];
        for change in changes {
            let mut new = old.clone();
            change(&mut new);
            assert!(logged(&old, &new) < 48, "{} bytes", logged(&old, &new));
        }
    }

    fn any(random: &mut Rng, depth: u8) -> Json {
        match random.u8(..if depth < 4 { 6 } else { 3 }) {
            0 => json!(random.u8(..3)),
            1 => json!("x".repeat(random.usize(..3) * 70)),
            2 => Json::Null,
            3 => Json::from_iter((0..random.u8(..6)).map(|_| any(random, depth + 1))),
            _ => Json::from_iter((0..random.u8(..6)).map(|_| (random.u8(..6).to_string(), any(random, depth + 1)))),
        }
    }

    #[test]
    fn any_two_values_are_joined_by_their_splices() {
        let mut random = Rng::with_seed(1);
        for _ in 0..20_000 {
            let [old, new] = [(); 2].map(|()| any(&mut random, 0));
            logged(&old, &new);
        }
    }
}
