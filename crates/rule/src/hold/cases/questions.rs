//! A client sends two events at once, for no avatar. Each first draws a number from X, so the answers show their order.

use super::{Case, MORE, case, of};
use crate::hold::Mistake::*;
use crate::hold::program::Ask::{self, Run};
use crate::hold::program::Op::{self, *};
use crate::hold::program::{A, B, C, Scenario, X, Y};

/// Only B must be asked about its leaves.
fn stream(programs: &[&[Op]], rival: &[Ask]) -> Scenario {
    Scenario { has_no_avatar: true, unknown: Some(B), ..of(programs, &[&[Run(A, 0), Run(A, 1)], rival]).piped() }
}

/// The first event calls B, and the second needs no other object. The callee may call back to look at X.
pub fn behind_a_question(calls_back: bool) -> Scenario {
    let callee = if calls_back { Call(A, 3) } else { Get(X) };
    stream(&[&[Add(X), Get(X), Call(B, 2)], &[Add(X), Get(X)], &[callee], &[Get(X)]], &[])
}

pub fn in_a_clients_order() -> Vec<Case> {
    let calls = |to| [Add(X), Get(X), Call(to, 3)];
    let behind_a_holder = stream(&[&calls(C), &calls(B), &[Write(C, Y, 1), MORE], &[]], &[Run(A, 2)]);
    vec![
        case("an event passes a caller that asks", QuestionIsPassed, behind_a_question(false)),
        case("a caller with its answer passes the line", AnsweredCallerPassesTheLine, behind_a_holder),
    ]
}
