//! Tries every interleaving of one scenario.

use super::Setting;
use super::mistake::Mistake;
use super::program::{A, Scenario};
use super::state::{News, Stage, World, id_of_event};
use crate::explore::explore;

#[derive(Debug, Default)]
pub struct Verdict {
    /// What is wrong, and the handlers of a state that shows it.
    pub fault: Option<String>,
    pub states: usize,
    /// The most handlers of `A` that have had letters out at once.
    pub overlap: usize,
    /// Whether a caller can get `conflict`.
    pub can_conflict: bool,
    /// Whether a deadlock can last until a timeout.
    pub can_stall: bool,
    /// Whether a later arrival can take a rank while the first event waits.
    pub can_overtake: bool,
}

impl Verdict {
    fn hear(&mut self, world: &mut World) {
        for news in std::mem::take(&mut world.news) {
            match news {
                News::Fault(fault) => _ = self.fault.get_or_insert_with(|| format!("{fault}: {:?}", world.handlers)),
                News::Conflict => self.can_conflict = true,
                News::Timeout => self.can_stall = true,
                News::Overtaking => self.can_overtake = true,
            }
        }
    }
}

/// Returns `None` if the scenario has more than `most` states.
pub fn judge(scenario: &Scenario, mistake: Mistake, most: usize) -> Option<Verdict> {
    let (setting, mut verdict, mut hang) = (Setting { scenario, mistake }, Verdict::default(), None);
    let steps = |world: &World| {
        let overlap = world.ranked_at(A).filter(|it| it.stage == Stage::Open && !it.letters.is_empty()).count();
        verdict.overlap = verdict.overlap.max(overlap);
        // One counter-example is enough.
        let mut next = if verdict.fault.is_some() { Vec::new() } else { world.steps(setting) };
        next.iter_mut().for_each(|world| verdict.hear(world));
        next
    };
    let end = |world: &World| {
        if !world.handlers.is_empty() {
            hang.get_or_insert_with(|| format!("something waits for ever: {:?}", world.handlers));
        }
    };
    let exploration = explore(World::new(setting), most, steps, end)?;
    let spin = (!exploration.can_always_end).then(|| "something runs again for ever".into());
    Some(Verdict { fault: verdict.fault.clone().or(hang).or(spin), states: exploration.states, ..verdict })
}

/// Whether the last event is always answered while the scenario's `cut_off` answers nothing.
pub fn is_served_beside_a_failure(scenario: &Scenario, mistake: Mistake) -> bool {
    let (setting, last, mut is_served) = (Setting { scenario, mistake }, id_of_event(scenario.events.len() - 1), true);
    let steps =
        |world: &World| Vec::from_iter(world.steps(setting).into_iter().map(|it| World { news: Vec::new(), ..it }));
    let exploration =
        explore(World::new(setting), usize::MAX, steps, |it| is_served &= !it.handlers.contains_key(&last));
    exploration.is_some_and(|it| it.can_always_end) && is_served
}
