//! Objects that call each other at the same time. A payment counts in X, and its arrival in Y.

use super::{Case, MORE, case, of, once, peers};
use crate::hold::Mistake::*;
use crate::hold::program::Ask::Run;
use crate::hold::program::Op::{self, *};
use crate::hold::program::{A, B, C, Scenario, X, Y};

const RECEIVE: &[Op] = &[Get(Y), Put(Y)];

/// A and B run the same two programs, each about the other. Program `2 + to` is the callee at `to`, and 4 only receives.
fn mutual(caller: impl Fn(usize) -> Vec<Op>, callee: impl Fn(usize) -> Vec<Op>) -> Scenario {
    peers(&[&caller(B), &caller(A), &callee(B), &callee(A), RECEIVE])
}

fn pay(to: usize) -> Vec<Op> {
    vec![Get(X), Put(X), Call(to, 2 + to)]
}

fn receive(_from: usize) -> Vec<Op> {
    RECEIVE.to_vec()
}

fn count(_from: usize) -> Vec<Op> {
    vec![Add(X)]
}

fn view_payer(from: usize) -> Vec<Op> {
    vec![View(from), Get(Y), Put(Y)]
}

/// Each of the three objects calls the next.
fn ring(caller: impl Fn(Op) -> Vec<Op>) -> Scenario {
    let [a, b, c] = [B, C, A].map(|to| caller(Call(to, 3)));
    of(&[&a, &b, &c, RECEIVE], &[&[Run(A, 0)], &[Run(B, 1)], &[Run(C, 2)]])
}

/// A hall calls the roll of its two members, while one of them credits it.
fn hall(credit: &[Op]) -> Scenario {
    peers(&[&[Get(X), Both(2, 2)], credit, &[Get(Y)], &[Add(Y)]])
}

/// A calls B, whose handler calls C, while C calls A. No one waits for the gate of B, and only its letter can pass.
fn knocking_callee() -> Scenario {
    let [a, b, c] = [Call(B, 1), Call(C, 3), Call(A, 4)].map(|call| [Set(X, 1), call, MORE]);
    of(&[&a, &b, &c, &[Get(Y)], &[Add(X)]], &[&[Run(A, 0)], &[Run(C, 2)]])
}

/// None of these may give `conflict`.
pub fn served_circles() -> Vec<Case> {
    let then = |more: Op| move |from| [receive(from), vec![more]].concat();
    let by_send = mutual(|to| vec![Get(X), Put(X), Send(to, 2 + to)], |from| then(Send(from, 4))(from));
    let by_write = mutual(|to| vec![Get(X), Put(X), Write(to, X, 5), Put(Y)], receive);
    let branches =
        once(&[&[Set(X, 1), Both(1, 2)], &[Call(C, 3)], &[Set(X, 1), Write(B, Y, 1), Call(A, 3), MORE], &[Get(X)]]);
    let record = |to| vec![Get(X), Call(to, 2), Set(X, 3)];
    let counts = mutual(|to| vec![Add(X), Call(to, 2), Add(Y)], count).plain();
    let duel = mutual(|to| vec![Call(to, 2 + to), Add(X)], view_payer).plain();
    let after_sleep = mutual(|to| [vec![Sleep], pay(to), vec![Put(Y)]].concat(), count);
    let after_write = mutual(|to| vec![Add(X), Write(C, X, 1), Call(to, 2)], count);
    let viewing_ring = of(
        &[&[Add(X), Call(B, 3)], &[Add(X), Call(C, 4)], &[Add(X), Call(A, 5)], &[View(C)], &[View(A)], &[View(B)]],
        &[&[Run(A, 0)], &[Run(B, 1)], &[Run(C, 2)]],
    );
    let after_send = once(&[&[Get(Y), Send(B, 1), Call(B, 2), MORE], &[Call(A, 2), MORE], RECEIVE]);
    let parent = |start: &[Op]| {
        let parent = [Write(C, X, 1), Get(X), Call(B, 2), Get(X)];
        once(&[&parent, start, RECEIVE, &[Add(X)], &[Call(A, 3), MORE]]).starting(B, 1)
    };
    vec![
        case(
            "a parent calls its child, whose start calls the parent",
            CausesAreNotLent,
            parent(&[Call(A, 3)]).failing_at(A),
        ),
        case("the same start writes to the parent", CausesAreNotLent, parent(&[Write(A, X, 5)])),
        case("the same start has a third call the parent", CausesAreNotLent, parent(&[Call(C, 4)])),
        case("both read, call and record", None, mutual(|to| vec![Get(Y), Call(to, 2), Put(X)], receive)),
        case("both call one that views them, and count", None, duel),
        case("both pay and call", None, mutual(pay, receive)),
        case("both pay and write", None, mutual(|to| vec![Get(X), Put(X), Write(to, X, 5)], receive)),
        case("both view, pay and call", None, mutual(|to| [vec![View(to)], pay(to)].concat(), receive)),
        case("both pay, call and record", NoKnock, mutual(|to| [pay(to), vec![Put(Y)]].concat(), count)),
        case("both pay, write and record", KnockHoldsNothing, by_write),
        case("both pay and send, and are thanked", None, by_send),
        case("both pay and call, and are thanked", None, mutual(pay, |from| then(Call(from, 4))(from))),
        case("both pay and call one that writes", None, mutual(pay, then(Write(C, X, 1)))),
        case("both pay and call one that views a third", None, mutual(pay, |_| view_payer(C))),
        case("both pay and call one that views them", None, mutual(pay, view_payer)),
        case("both pay, and call two in `world.all`", None, mutual(|_| vec![Get(X), Put(X), Both(2, 2)], receive)),
        case("both write, and then call", None, mutual(|to| vec![Write(C, X, 1), Call(to, 2)], receive)),
        case("both count, call and count, in plain code", SharerHasPaid, counts),
        case("both check, call and record, in plain code", None, mutual(record, count).plain()),
        case("the same, and the callees sleep first", None, mutual(record, |_| vec![Sleep, Add(X)]).plain()),
        case("both sleep, pay, call and record", NoKnockAfterASleep, after_sleep),
        case("a callee knocks at one that waits for its caller", KnocksAreNeverWaived, knocking_callee()),
        case("both pay, write to a third, and call", HolderDeclaresNoCall, after_write),
        case(
            "both call one that views them, and record",
            None,
            mutual(|to| vec![Call(to, 2 + to), Put(X)], view_payer),
        ),
        case("three read, call and record", None, ring(|call| vec![Get(Y), call, Put(X)])),
        case("three pay and call", None, ring(|call| vec![Get(X), Put(X), call])),
        case("three pay, call and record", None, ring(|call| vec![Get(X), Put(X), call, Put(X)])),
        case("three count, and call one that views the next", LeafAwaitsLetters, viewing_ring),
        case("a member credits its hall", None, hall(&[Add(X), Call(A, 3)])),
        case("a member credits its hall, and goes on", NoOnePasses, hall(&[Add(X), Call(A, 3), MORE])),
        case("a member writes, and then credits its hall", None, hall(&[Add(X), Write(C, X, 1), Call(A, 3), Add(X)])),
        case("one branch waits for the other's call back", OnlyOneBranchIsCalledBack, branches),
        case("a send's handler calls its sender, which calls it", SendKeepsItsLane, after_send),
    ]
}

/// In each of these both sides have had an effect, and neither callee can pass.
pub fn circles_that_conflict() -> Vec<Case> {
    let second_call = mutual(|to| vec![Get(Y), Write(C, X, 1), Call(to, 2), MORE], receive);
    vec![
        case("both count, and call two that count", None, mutual(|_| vec![Add(X), Both(2, 2)], count)),
        case("both read, write, call one that changes what they read, and go on", None, second_call),
        case("both call one that views them, and was taken for a leaf", None, mutual(pay, view_payer).redeployed()),
    ]
}

/// Two payments from A and one from B, with a timeout, a failover or neither.
pub fn payments() -> Vec<Scenario> {
    let with_faults = |callee: fn(usize) -> Vec<Op>| {
        let clients = vec![vec![Run(A, 0)], vec![Run(A, 0)], vec![Run(B, 1)]];
        let calm = Scenario { clients, ..mutual(pay, callee).redeployed() };
        [calm.clone(), calm.clone().with_timeout(), calm.clone().failing_at(A), calm.failing_at(B)]
    };
    [receive, view_payer].into_iter().flat_map(with_faults).collect()
}
