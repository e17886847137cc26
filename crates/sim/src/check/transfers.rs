//! Promise 4: a transfer is all or nothing, and items change in no other way than by transfers, mints and burns.
//!
//! That neither side shows a transfer before a fresh read of the other can is part of `age`.

use super::Verdict;
use crate::history::{History, Sight};
use crate::workload::{Action, COINS, GEMS};
use lanternfall_model::Items;

pub fn check(history: &History) -> Verdict {
    for sight in &history.sights {
        for tag in sight.shows.iter().filter(|tag| matches!(history.plan.action(**tag), Action::Trade { .. })) {
            require!(!sight.lacks.contains(tag), "{sight} shows half of {}", history.name(*tag));
        }
        check_coins(history, sight)?;
    }
    for sight in history.final_sights() {
        for tag in &sight.lacks {
            require!(!history.happened[*tag], "{} never reached {}", history.name(*tag), sight.object);
        }
    }
    check_gems(history)
}

/// An actor's coins follow exactly from the steps that the same view shows.
pub fn check_coins(history: &History, sight: &Sight) -> Verdict {
    let actor = history.plan.actors.iter().find(|actor| actor.id == sight.object);
    let (Some(actor), Some(inventory)) = (actor, &sight.inventory) else { return Ok(()) };
    let coins = |items: &Items| items.count(COINS.as_bytes()) as i64;
    let gains = sight.shows.iter().map(|tag| match history.plan.action(*tag) {
        Action::Write { coins, .. } => *coins,
        Action::Trade { with, give, take } if *with == actor.id => coins(give) - coins(take),
        Action::Trade { give, take, .. } => coins(take) - coins(give),
        _ => 0,
    });
    let (expected, found) = (coins(&actor.items) + gains.sum::<i64>(), coins(inventory));
    require!(expected == found, "{sight} has {found} coins, but the steps that it shows leave {expected}");
    Ok(())
}

/// Gems pass through objects that are deleted and made again, and only a creation mints them.
fn check_gems(history: &History) -> Verdict {
    let gems = |items: &Items| items.count(GEMS.as_bytes());
    let (mut least, mut doubtful) = (history.plan.actors.iter().map(|actor| gems(&actor.items)).sum::<u64>(), 0);
    if history.ending.is_restored {
        least = history.ending.backups[0].total(GEMS);
    }
    for tag in history.plan.tags() {
        match history.plan.action(tag) {
            Action::Create { gems, .. } if history.success(tag).is_some() => least += gems,
            Action::Create { gems, .. } if history.attempts[tag].iter().any(|attempt| attempt.is_in_doubt()) => {
                doubtful += gems
            }
            _ => {}
        }
    }
    let found: u64 = history.ending.objects.values().map(|object| gems(&object.items)).sum();
    require!(
        (least..=least + doubtful).contains(&found),
        "there are {found} gems, of {least} minted and {doubtful} in doubt"
    );
    Ok(())
}
