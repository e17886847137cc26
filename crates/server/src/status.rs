//! The node's status, for the gateway. Anyone may ask for it, with no token, so the core's part must not grow with
//! their number: all who wait share one answer, and the core rests between answers.

use lanternfall_model::{MS, Micros};
use std::sync::mpsc::Receiver;
use std::time::Duration;
use tokio::sync::oneshot;

/// The core rests this many times as long as an answer took, within these limits.
const REST_FACTOR: Micros = 20;
const REST_MIN: Micros = 2 * MS;
const REST_MAX: Micros = 250 * MS;

/// Each asker gets an answer that was made after it asked. `ask` also gives what that cost the core.
pub fn serve<T: Clone>(askers: &Receiver<oneshot::Sender<T>>, mut ask: impl FnMut() -> Option<(T, Micros)>) {
    while let Ok(first) = askers.recv() {
        let waiting = Vec::from_iter([first].into_iter().chain(askers.try_iter()));
        let Some((answer, cost)) = ask() else { return };
        waiting.into_iter().for_each(|asker| drop(asker.send(answer.clone())));
        std::thread::sleep(Duration::from_micros((cost * REST_FACTOR).clamp(REST_MIN, REST_MAX)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_crowd_shares_one_answer_and_a_latecomer_gets_a_new_one() {
        let (desk, askers) = std::sync::mpsc::channel();
        let join = |desk: &std::sync::mpsc::Sender<_>| {
            let (asker, answer) = oneshot::channel::<u32>();
            desk.send(asker).unwrap();
            answer
        };
        let mut answers = Vec::from_iter((0..500).map(|_| join(&desk)));
        let (mut desk, mut asked) = (Some(desk), 0);
        serve(&askers, || {
            answers.extend(desk.take().as_ref().map(join));
            asked += 1;
            Some((asked, 0))
        });
        let answers = Vec::from_iter(answers.iter_mut().map(|answer| answer.try_recv().unwrap()));
        assert_eq!(answers, [vec![1; 500], vec![2]].concat());
    }
}
