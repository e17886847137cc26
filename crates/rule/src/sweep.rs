//! Judges drawn scenarios on all cores.

use std::ops::Range;
use std::sync::Mutex;

/// The seeds of a long run, if one is asked for.
pub fn long_sweep() -> Option<Range<u64>> {
    let text = std::env::var("LANTERNFALL_RULE_SEEDS").ok()?;
    let range = text.split_once("..").and_then(|(from, to)| Some(from.parse().ok()?..to.parse().ok()?));
    Some(range.expect("LANTERNFALL_RULE_SEEDS is FROM..TO"))
}

/// `judge` returns a seed's number of states and its fault, or `None` if it has too many states. Panics at any fault.
pub fn sweep(seeds: Range<u64>, judge: impl Fn(u64) -> Option<(usize, Option<String>)> + Sync) {
    let (unclaimed, verdicts) = (Mutex::new(seeds.clone()), Mutex::new(Vec::new()));
    let claim = || unclaimed.lock().unwrap().next();
    std::thread::scope(|threads| {
        for _ in 0..std::thread::available_parallelism().map_or(1, usize::from) {
            threads.spawn(|| {
                while let Some(seed) = claim() {
                    let Some((states, fault)) = judge(seed) else { continue };
                    verdicts.lock().unwrap().push((states, fault.map(|fault| format!("seed {seed}, {fault}"))));
                }
            });
        }
    });
    let (states, faults): (Vec<_>, Vec<_>) = verdicts.into_inner().unwrap().into_iter().unzip();
    let faults = Vec::from_iter(faults.into_iter().flatten());
    println!("{} of seeds {seeds:?} were small enough, with {} states", states.len(), states.iter().sum::<usize>());
    assert!(faults.is_empty(), "{} seeds fail\n{}", faults.len(), faults.join("\n"));
    assert!(states.len() >= seeds.count() * 3 / 4, "too many scenarios were too large to say anything");
}
