//! Promise 1: nothing applies twice, however often it is resent or replayed.

use super::Verdict;
use crate::history::History;

pub fn check(history: &History) -> Verdict {
    match history.sights.iter().find_map(|sight| Some((sight, sight.oddity.as_ref()?))) {
        Some((sight, oddity)) => Err(format!("{sight} shows {oddity}")),
        None => Ok(()),
    }
}
