//! Promise 1: whatever was acknowledged or seen is still there at the end, through every fault.

use super::Verdict;
use crate::history::History;

pub fn check(history: &History) -> Verdict {
    for tag in history.plan.tags().filter(|tag| history.plan.leaves_trace(*tag)) {
        require!(
            history.success(tag).is_none() || history.happened[tag],
            "{} was acknowledged and is lost",
            history.name(tag)
        );
    }
    for sight in &history.sights {
        for tag in &sight.shows {
            require!(history.happened[*tag], "{sight} showed {}, which is lost", history.name(*tag));
        }
    }
    for actor in &history.plan.actors {
        require!(history.ending.objects.contains_key(&actor.id), "{} is lost", actor.id);
    }
    Ok(())
}
