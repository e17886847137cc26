//! A restore from an archive, whose parts may run on several machines.
//!
//! Each part keeps telling one shard how far it has come, and hears the same of the others. A new owner therefore knows all
//! again within a moment, and nothing need be logged.

use lanternfall_model::archive::{Attendance, Stage};
use lanternfall_model::{Code, Error, MS, Micros, SECOND};

/// A part that has only read its files, and has been silent this long, can be run again.
const GIVES_WAY: Micros = 3 * SECOND;

/// Each with when it was last heard.
#[derive(Default)]
pub struct Parts(Vec<(Attendance, Micros)>);

impl Parts {
    /// Returns all the parts, each with the milliseconds since it was heard.
    pub(super) fn attend(&mut self, news: Attendance, now: Micros) -> Result<Vec<(Attendance, u32)>, Error> {
        // A part that has failed after it began to write leaves the cluster claimed, which refuses any other.
        let has_written = |it: &Attendance| it.ended > Stage::Read && it.ended != Stage::Failed;
        let is_replaced =
            |it: &Attendance| it.run == news.run || (it.ended == Stage::Failed && news.ended == Stage::Nothing);
        self.0.retain(|(it, heard)| !is_replaced(it) && (has_written(it) || now < heard + GIVES_WAY));
        if let Some((other, _)) = self.0.iter().find(|(it, _)| (it.take, it.part.count) != (news.take, news.part.count))
        {
            let rule = "give every part the same N, folder and --at";
            return Err(Code::Exists.because(format!("part {} of another restore is here; {rule}", other.part)));
        }
        if self.0.iter().any(|(it, _)| it.part == news.part) {
            return Err(Code::Exists.because(format!("part {} of this restore has already begun", news.part)));
        }
        self.0.push((news, now));
        Ok(self.0.iter().map(|(it, heard)| (*it, ((now - heard) / MS).try_into().unwrap_or(u32::MAX))).collect())
    }
}
