//! Stores in a backup. They come after a capture's other pages, in parts that a restore may send in any order.

use crate::directory::TOKENS_ID;
use crate::ledger::Ledger;
use crate::table::PARTS;
use lanternfall_model::archive::Changes;
use lanternfall_model::backup::{Page, StorePart};
use lanternfall_model::stores::entry_bytes;
use lanternfall_model::{Code, Error, Name};

/// The `at` of the first page of stores. The rest count up from it.
pub const FIRST_STORE_PAGE: u64 = 1 << 62;
/// These count entries as a quota does.
const PAGE_BYTES: usize = 512 << 10;
const PART_BYTES: usize = 32 << 10;

/// Where a page begins. A position alone would have each page step over all the keys before it.
#[derive(Clone, Default)]
struct Bookmark {
    /// A part of the ledger's table, and a position in it.
    object: (usize, usize),
    store: Name,
    after: Name,
}

/// Those of a capture's second and later pages of stores.
#[derive(Default)]
pub struct Bookmarks(Vec<Bookmark>);

impl Bookmarks {
    pub fn page(&mut self, ledger: &Ledger, at: u64) -> Result<(Changes, Option<u64>), Error> {
        let number = (at - FIRST_STORE_PAGE) as usize;
        let from = number.checked_sub(1).map_or(Some(Bookmark::default()), |at| self.0.get(at).cloned());
        let from = from.ok_or_else(|| Code::Invalid.because("the capture has no such page"))?;
        let mut page = crate::backup::export::blank_page(ledger);
        let Some(next) = fill(&mut page.page, ledger, &from) else { return Ok((page, None)) };
        self.0.extend((number == self.0.len()).then_some(next));
        Ok((page, Some(at + 1)))
    }
}

/// Returns where the next page begins, if there is one.
fn fill(page: &mut Page, ledger: &Ledger, from: &Bookmark) -> Option<Bookmark> {
    let objects_in = |part| {
        (0..)
            .map(move |position| (part, position))
            .zip(ledger.stores.iter_part(part).filter(|(id, _)| **id != TOKENS_ID))
    };
    for (object, (id, _)) in (from.object.0..PARTS).flat_map(objects_in).skip(from.object.1) {
        for (name, store) in ledger.named_stores(id).filter(|(name, _)| object != from.object || **name >= from.store) {
            let start = if (object, name) == (from.object, &from.store) { from.after.clone() } else { Name::default() };
            let (mut entries, mut after) = (store.entries_after(&start).peekable(), start.clone());
            while entries.peek().is_some() {
                if page.bytes >= PAGE_BYTES {
                    return Some(Bookmark { object, store: name.clone(), after });
                }
                let (end, mut part) = (page.bytes + PART_BYTES, Vec::new());
                while let Some((key, value)) = entries.next_if(|_| page.bytes < end) {
                    page.bytes += entry_bytes(&key, &value);
                    after = key.clone();
                    part.push((key, value));
                }
                page.bytes += id.len() + name.len();
                page.stores.push((id.clone(), StorePart { store: name.clone(), entries: part }));
            }
        }
    }
    None
}
