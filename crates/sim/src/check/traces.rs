//! A trace names only objects that its own object's scripts have asked for, its waits lie within its time, and it marks the
//! arguments of another creator. A client's event that failed in its script has a trace, unless the traces came too fast.

use super::Verdict;
use crate::history::{History, Party};
use crate::workload::Action;
use lanternfall_model::diagnosis::WaitKind;
use lanternfall_model::{Code, Name, Set};
use lanternfall_world::Traced;

const TRACES_PER_SECOND: usize = 50;

pub fn check(history: &History) -> Verdict {
    let (traces, calls) = (&history.cluster.traces, history.cluster.witnessed.values().flatten());
    let asked = calls.flat_map(|it| it.call.iter().flat_map(|call| call.targets()).map(move |to| (&it.object, to)));
    let asked = Set::from_iter(asked);
    let knows_calls = !asked.is_empty() && !history.ending.is_restored;
    let creator_of = |id: &Name| history.ending.objects.get(id).map(|object| &object.creator);
    for Traced { trace, are_args_foreign, .. } in traces {
        for wait in &trace.waits {
            let is_within = wait.start_ms + wait.took_ms < trace.took_ms + 0.001;
            require!(is_within, "a wait outlasts {trace:?}");
            if let Some(target) = wait.target.as_ref().filter(|_| knows_calls && wait.kind != WaitKind::Lock) {
                require!(asked.contains(&(&trace.object, target)), "no script asked for {target}, as in {trace:?}");
            }
        }
        if let Some(creator) = trace.sender.as_ref().and_then(creator_of) {
            require!(*are_args_foreign == (*creator != trace.creator), "{creator} sent the arguments of {trace:?}");
        }
    }
    let failures = Vec::from_iter(traces.iter().map(|it| &it.trace).filter(|trace| trace.error.is_some()));
    let may_be_skipped =
        failures.windows(TRACES_PER_SECOND).any(|run| run[TRACES_PER_SECOND - 1].unix_ms <= run[0].unix_ms + 2_000);
    for attempt in history.all_attempts().filter(|it| matches!(it.by, Party::Client(_)) && !may_be_skipped) {
        let step = &history.plan.steps[attempt.tag];
        if matches!(step.action, Action::Handler(_))
            && attempt.error.as_ref().is_some_and(|it| it.code == Code::ScriptError)
        {
            let is_traced = failures.iter().any(|trace| trace.object == step.host);
            require!(is_traced || history.ending.is_restored, "{} failed, and has no trace", history.name(attempt.tag));
        }
    }
    Ok(())
}
