//! `_init` is tried until it has succeeded once, and no event runs before that. The script itself refuses such an
//! event, with an error that `errors` does not accept. Likewise `_upgrade` runs once, from the version that the state has.
//! Neither repeats a saved turn, and no handler marks a state of another version than its code's.

use super::Verdict;
use crate::history::{History, number_in};

pub fn check(history: &History) -> Verdict {
    for (object, diary) in &history.diaries {
        let inits: Vec<usize> = (0..diary.len()).filter(|place| diary[*place].tag == 0).collect();
        require!(inits == [0], "{object} has `_init` at the places {inits:?} of its diary");
    }
    for (id, object) in &history.ending.objects {
        require!(number_in(&object.state, "repeats") == 0, "{id} ran the first turn of a start twice");
        require!(number_in(&object.state, "misfits") == 0, "{id} ran code on a state of another version");
        require!(number_in(&object.state, "wrong_upgrades") == 0, "{id} was upgraded from or to the wrong version");
    }
    Ok(())
}
