//! The difference between two encoded states, so that a small change deep in a large table logs only itself.
//!
//! It is found by following the values' structure, and is applied as plain edits of bytes.

use bytes::Bytes;
use lanternfall_model::{Packed, Value};
use serde::{Deserialize, Serialize};

/// How far ahead a list is searched for an element, to tell one that was added or removed from one that changed.
const LOOK_AHEAD: usize = 4;
/// An unchanged run that is shorter than this costs less to repeat than to keep.
const KEPT_BYTES_MIN: usize = 4;

/// Keeps so many bytes of the old state, drops so many, and adds these. What is left at the end is kept.
#[derive(Serialize, Deserialize)]
pub struct Splices(Vec<(usize, usize, Bytes)>);

impl Splices {
    pub fn between(old: &Packed, new: &Packed) -> Splices {
        let mut finder = Finder::default();
        finder.value(old.bytes(), new.bytes());
        Splices(finder.splices.into_iter().map(|(kept, dropped, added)| (kept, dropped, added.into())).collect())
    }

    /// About how much log it takes.
    pub fn bytes(&self) -> usize {
        self.0.iter().map(|(_, _, added)| 4 + added.len()).sum()
    }

    /// `None` if they were not made from `old`.
    pub fn apply(&self, old: &Packed) -> Option<Packed> {
        let mut rest = old.bytes();
        let mut new = Vec::with_capacity(rest.len() + self.bytes());
        for (kept, dropped, added) in &self.0 {
            new.extend_from_slice(rest.split_off(..*kept)?);
            rest.split_off(..*dropped)?;
            new.extend_from_slice(added);
        }
        new.extend_from_slice(rest);
        Some(Packed::from_bytes(&new))
    }
}

/// A map's field or a list's element, which has no key.
#[derive(Clone, Copy)]
struct Member<'a> {
    key: &'a [u8],
    /// Its bytes before its value: the key and the lengths.
    head: &'a [u8],
    value: &'a [u8],
    whole: &'a [u8],
}

/// `encoded` has the members after its first byte, and `parts` gives each one's key and value.
fn members<'a>(encoded: &'a [u8], parts: impl Iterator<Item = (&'a [u8], &'a [u8])>) -> Vec<Member<'a>> {
    let mut start = 1;
    let member = |(key, value): (&'a [u8], &'a [u8])| {
        let value_at = value.as_ptr().addr() - encoded.as_ptr().addr();
        let whole = &encoded[start..value_at + value.len()];
        start += whole.len();
        Member { key, head: &whole[..whole.len() - value.len()], value, whole }
    };
    parts.map(member).collect()
}

#[derive(Default)]
struct Finder {
    splices: Vec<(usize, usize, Vec<u8>)>,
    /// How much has been kept since the last splice, and those bytes while they are few.
    kept: usize,
    few_kept: Vec<u8>,
}

impl Finder {
    fn keep(&mut self, bytes: &[u8]) {
        self.kept += bytes.len();
        if self.kept < KEPT_BYTES_MIN {
            self.few_kept.extend_from_slice(bytes);
        }
    }

    fn replace(&mut self, old: &[u8], new: &[u8]) {
        match self.splices.last_mut() {
            Some((_, dropped, added)) if self.kept < KEPT_BYTES_MIN => {
                *dropped += self.kept + old.len();
                added.extend(self.few_kept.iter().chain(new));
            }
            _ => self.splices.push((self.kept, old.len(), new.to_vec())),
        }
        self.kept = 0;
        self.few_kept.clear();
    }

    /// Keeps what the two have in common at their ends.
    fn bytes(&mut self, old: &[u8], new: &[u8]) {
        if old == new {
            return self.keep(old);
        }
        let front = old.iter().zip(new).take_while(|(old, new)| old == new).count();
        let back = old[front..].iter().rev().zip(new[front..].iter().rev()).take_while(|(old, new)| old == new).count();
        self.keep(&old[..front]);
        self.replace(&old[front..old.len() - back], &new[front..new.len() - back]);
        self.keep(&old[old.len() - back..]);
    }

    fn value(&mut self, old: &[u8], new: &[u8]) {
        let (olds, news, is_map) = match (Value::read(old), Value::read(new)) {
            _ if old == new => return self.keep(old),
            (Value::Map(olds), Value::Map(news)) => (members(old, olds), members(new, news), true),
            (Value::List(olds), Value::List(news)) => {
                (members(old, olds.map(|it| (&[][..], it))), members(new, news.map(|it| (&[][..], it))), false)
            }
            _ => return self.bytes(old, new),
        };
        let end_of = |members: &[Member]| 1 + members.iter().map(|member| member.whole.len()).sum::<usize>();
        self.keep(&old[..1]);
        self.members(&olds, &news, is_map);
        // Nothing is left of a well-formed value.
        self.bytes(&old[end_of(&olds)..], &new[end_of(&news)..]);
    }

    fn members(&mut self, mut olds: &[Member], mut news: &[Member], is_map: bool) {
        let comes_soon = |it: &Member, among: &[Member]| among.iter().take(LOOK_AHEAD).any(|to| to.whole == it.whole);
        while let ([old, later_olds @ ..], [new, later_news @ ..]) = (olds, news) {
            let (is_removed, is_added) = match is_map {
                _ if old.whole == new.whole => (false, false),
                true => (old.key < new.key, old.key > new.key),
                false if later_olds.first().map(|it| it.whole) == later_news.first().map(|it| it.whole) => {
                    (false, false)
                }
                false => (comes_soon(new, later_olds), comes_soon(old, later_news)),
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
        olds.iter().for_each(|old| self.replace(old.whole, &[]));
        news.iter().for_each(|new| self.replace(&[], new.whole));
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
        assert_eq!(splices.apply(&old), Some(new));
        lanternfall_model::wire::encode(&splices).len()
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
