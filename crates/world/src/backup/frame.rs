//! A suspended handler as a backup has it, in this format and in the earlier ones.

use crate::Patience;
use crate::ledger::{Awaited, KeyClaim, Ledger, Progress, SPENT, SavedHandler, Start};
use crate::tickets::{NO_TICKET, RUN_AGAIN, START_AGAIN};
use bytes::Bytes;
use lanternfall_model::backup::require;
use lanternfall_model::serial::{Serial, Source};
use lanternfall_model::{Code, Error, Name, Set, check_name, limits, wire};
use lanternfall_script::{Invocation, Script};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// A frame's first byte. After the second kind comes an `Orphan`.
const WITH_OBJECT: u8 = 1;
const ORPHANED: u8 = 2;

/// Marks the number of a dormant handler's letter as the one in the backup, until the letter is posted again.
pub const UNLINKED: u64 = 1 << 63;
/// Beside `UNLINKED`, one of these says the letter's patience, if the backup has that.
const PATIENCE_MARKS: [(Patience, u64); 3] =
    [(Patience::Never, 1 << 60), (Patience::IfDrawn, 1 << 61), (Patience::Always, 1 << 62)];

/// Takes the mark of its patience off the number of a dormant handler's letter.
pub fn split_patience(number: u64) -> (u64, Option<Patience>) {
    let found = PATIENCE_MARKS.into_iter().find(|(_, mark)| number & mark != 0);
    found.map_or((number, None), |(patience, mark)| (number & !mark, Some(patience)))
}

/// A suspended handler with nothing in it that names a shard, a session or a place in a log.
#[derive(Serialize, Deserialize)]
pub struct HandlerFrame {
    pub event: Invocation,
    pub depth: u8,
    pub is_init: bool,
    pub key: Option<Box<KeyClaim>>,
    pub notes: Bytes,
    /// Its times count from the cut, and its waits name letters by their numbers in the backup.
    pub progress: Progress,
}

/// What a restore cannot learn from a handler's object, if that is gone or has been made anew.
#[derive(Serialize, Deserialize)]
pub struct Orphan {
    pub creator: Name,
    pub life: u32,
}

/// What later formats have put around a `HandlerFrame`.
pub struct Margins {
    pub orphan: Option<Orphan>,
    /// A caller waited for it.
    pub is_awaited: bool,
    /// Since format 5.
    pub code_digest: Option<u64>,
    /// How many of its shard's handlers are older. Since format 6.
    pub rank: Option<u32>,
    /// What it will get at its next turn, if its progress has none.
    pub serial: Option<Serial>,
}

fn take_if_any<T: DeserializeOwned>(bytes: &mut &[u8]) -> Result<Option<T>, Error> {
    (!bytes.is_empty()).then(|| wire::take(bytes)).transpose()
}

impl HandlerFrame {
    pub fn encode(saved: &SavedHandler, id: u64, rank: u32, code: &Script, ledger: &Ledger) -> Vec<u8> {
        // With no `..`, a new field cannot be forgotten here. The code's source has the script's name.
        let SavedHandler { start, notes, progress } = saved;
        let Start { event, life, kind, script: _, origin, depth, is_init } = Start::clone(start);
        let mut progress = progress.clone();
        progress.times_ms().for_each(|ms| *ms = ms.saturating_sub(ledger.clock_ms));
        // A letter sets out again, and needs time for that.
        for wait in progress.waits.iter_mut().filter(|wait| wait.letter.is_some()) {
            wait.due_ms = wait.due_ms.max(limits::DEFAULT_TIMEOUT_MS.into());
        }
        // The clock stands still during a restore, so this keeps the handler until the world is whole.
        if let Some(left_ms) = &mut progress.terms.due_ms {
            *left_ms = 1.max(*left_ms);
        }
        let mut bytes = match ledger.objects.get(&event.object) {
            Some(object) if object.life == life => vec![WITH_OBJECT],
            _ => wire::encode(&(ORPHANED, Orphan { creator: ledger.kinds[kind as usize].creator.clone(), life })),
        };
        let is_awaited = origin.is_some();
        let (key, notes) = (origin.and_then(|origin| origin.key), notes.concat().into());
        let serial = progress.serial.unwrap_or_else(|| Serial::of(&event.object, Source::Handler(id)));
        let letters = progress.waits.iter().map(|wait| ledger.outbox.get(&wait.letter?));
        let patiences = Vec::from_iter(letters.map(|letter| letter.map(|it| it.sender.patience)));
        let frame = HandlerFrame { event, depth, is_init, key, notes, progress };
        wire::put(&mut bytes, &(frame, is_awaited, code.code_digest(), rank, serial, patiences));
        bytes
    }

    /// Reads and checks the frame of one of this object's handlers.
    pub fn decode(object: &Name, mut bytes: &[u8]) -> Result<(HandlerFrame, Margins), Error> {
        let bytes = &mut bytes;
        let orphan: Option<Orphan> = match wire::take(bytes)? {
            WITH_OBJECT => None,
            ORPHANED => Some(wire::take(bytes)?),
            _ => return Err(Code::Invalid.because("a handler was saved by another version")),
        };
        orphan.iter().try_for_each(|orphan| check_name("creator", &orphan.creator))?;
        let mut frame: HandlerFrame = wire::take(bytes)?;
        // Before format 5 a frame ended here.
        let is_awaited = take_if_any(bytes)?.unwrap_or(frame.key.is_some() || frame.event.avatar.is_some());
        let (code_digest, rank, serial) = (take_if_any(bytes)?, take_if_any(bytes)?, take_if_any(bytes)?);
        let margins = Margins { orphan, is_awaited, code_digest, rank, serial };
        require(frame.event.object == *object, "the handler is another object's")?;
        require(frame.key.as_ref().is_none_or(|key| key.life_ms <= limits::COUNT_END), "a key lives too long")?;
        let mut tickets = Set::from_iter([START_AGAIN, RUN_AGAIN, NO_TICKET]);
        // Those of its waits' letters. Versions up to 0.3.0 neither write nor read them.
        let mut patiences = take_if_any::<Vec<Option<Patience>>>(bytes)?.into_iter().flatten();
        for wait in &mut frame.progress.waits {
            let patience = patiences.next().flatten();
            let mark = PATIENCE_MARKS.iter().find(|(it, _)| Some(*it) == patience).map_or(0, |(_, mark)| *mark);
            require(tickets.insert(wait.ticket), "a handler's waits are damaged")?;
            wait.letter = wait.letter.map(|number| if number == SPENT { SPENT } else { number | UNLINKED | mark });
            if let Awaited::Trade { legs, .. } = &wait.on {
                legs.check_saved()?;
            }
        }
        Ok((frame, margins))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::Wait;
    use lanternfall_model::backup::file::{Header, Writer};
    use lanternfall_model::backup::{Handler, Page, Restore, Source};
    use lanternfall_model::{Items, Leg};

    /// Why a backup's read-back objects to a handler with these waits.
    fn objections_to(waits: Vec<Wait>) -> Vec<String> {
        let event = Invocation { object: "fair:stall".into(), ..Invocation::default() };
        let (object, progress) = (event.object.clone(), Progress { waits, ..Progress::default() });
        let frame = HandlerFrame { event, depth: 0, is_init: false, key: None, notes: Bytes::new(), progress };
        let handlers = vec![Handler { object, code: 1, frame: wire::encode(&(WITH_OBJECT, frame)), caller: None }];
        let sources = vec![Source { hash: 1, name: "stall".into(), text: "return {}".into(), is_unversioned: true }];
        let mut writer = Writer::begin(Vec::new(), Header::default()).unwrap();
        writer.write_page(Page { handlers, sources, ..Page::default() }).unwrap();
        let file = std::io::Cursor::new(writer.finish().unwrap().0);
        let read = Restore::read_with(file, |line| crate::check_record(line, &mut lanternfall_script::compile_for));
        read.unwrap().set_aside.into_iter().map(|it| it.why).collect()
    }

    #[test]
    fn the_read_back_refuses_a_frame_that_an_owner_would() {
        assert_eq!(objections_to(vec![Wait::new(1, 0, Awaited::Sleep); 2]), ["a handler's waits are damaged"]);
    }

    #[test]
    fn a_trade_that_asks_two_parties_for_one_unique_item_is_taken() {
        let leg = |with: &str| Leg {
            with: with.into(),
            give: Items::NONE,
            take: Items::of([("cy/sword#00000000000000000001", 1)]),
        };
        let legs = wire::decode(&wire::encode(&("", vec![leg("ada"), leg("bo")]))).unwrap();
        assert_eq!(
            objections_to(vec![Wait::new(1, 0, Awaited::Trade { legs, number: 1, basis: Default::default() })]),
            [""; 0]
        );
    }
}
