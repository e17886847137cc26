//! `_init` runs once, before any other event.

use super::Verdict;
use crate::history::History;

pub fn check(history: &History) -> Verdict {
    for (object, diary) in &history.diaries {
        let inits: Vec<usize> = (0..diary.len()).filter(|place| diary[*place].tag == 0).collect();
        require!(inits == [0], "{object} has `_init` at the places {inits:?} of its diary");
    }
    Ok(())
}
