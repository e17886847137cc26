//! Named scenarios. The rule passes each, and fails it with the mistake beside it.

use super::mistake::Mistake::{self, *};
use super::program::Op::{self, *};
use super::program::Part::{Clock, Items, P, Q};
use super::program::Target::{self, Hidden, Named, Route};
use super::program::{A, B, C, Cue, D, Reaction, Scenario};

pub struct Case {
    pub name: &'static str,
    pub mistake: Mistake,
    pub scenario: Scenario,
}

const TO_A: Target = Named(A);
const TO_B: Target = Named(B);
const TO_C: Target = Named(C);
const TO_D: Target = Named(D);
const GET: &[Op] = &[Get(P)];
const SET: &[Op] = &[Set(P)];
const COUNT: &[Op] = &[Add(P)];
const BUMP: &[Op] = &[Get(P), Set(P)];
/// A leaf that is at its object before and after a sleep.
const RIDE: &[Op] = &[Set(P), Sleep, Set(P)];

fn case(name: &'static str, mistake: Mistake, scenario: Scenario) -> Case {
    Case { name, mistake, scenario }
}

/// Two events at `A` run the first program.
fn twins(programs: &[&[Op]]) -> Scenario {
    Scenario::new(programs, &[(A, 0), (A, 0)])
}

/// An event at `A` runs the first program, and another the second.
fn rivals(programs: &[&[Op]]) -> Scenario {
    Scenario::new(programs, &[(A, 0), (A, 1)])
}

/// The same with a third.
fn trio(programs: &[&[Op]]) -> Scenario {
    Scenario::new(programs, &[(A, 0), (A, 1), (A, 2)])
}

/// An event at `A` runs the first program, and one at `B` the second.
fn neighbours(programs: &[&[Op]]) -> Scenario {
    Scenario::new(programs, &[(A, 0), (B, 1)])
}

fn with_timeout(scenario: Scenario) -> Scenario {
    Scenario { timeouts: 1, ..scenario }
}

fn with_failover(scenario: Scenario) -> Scenario {
    Scenario { failovers: 1, ..scenario }
}

fn with_deploy(old: usize, new: usize, scenario: Scenario) -> Scenario {
    Scenario { deploy: Some((old, new)), ..scenario }
}

/// With its mistake, each has a wrong order, a hang or a needless `conflict`.
pub fn faults() -> Vec<Case> {
    [walks(), letters(), questions(), passers(), premises(), fetches(), failovers(), hangs()]
        .into_iter()
        .flatten()
        .collect()
}

fn walks() -> Vec<Case> {
    vec![
        case("get and then set", OnlyOwnParts, twins(&[&[Write(TO_B), Call(TO_D, 1), Call(TO_D, 2)], GET, SET])),
        case(
            "two relays with one database",
            OnlyDirectTargets,
            rivals(&[&[Call(TO_B, 2)], &[Call(TO_C, 2)], &[Call(Route, 3), Call(Route, 4)], GET, SET]),
        ),
        case(
            "a leaf views what its caller then writes",
            NoCalleesViews,
            rivals(&[&[Call(TO_B, 2), Write(TO_D)], &[Call(TO_C, 2), Write(TO_D)], &[View(TO_D)]]),
        ),
        case("a target from an answer", UnknownIsNothing, twins(&[&[Write(TO_B), View(Hidden(D)), Write(Hidden(D))]])),
        case(
            "a callee calls back twice",
            CallerIsLikeAnyObject,
            rivals(&[&[Call(TO_B, 2)], SET, &[Call(TO_A, 3), Call(TO_A, 1)], GET]),
        ),
        case(
            "tickets reach one list by two routes",
            DeeperChangesAreCounts,
            rivals(&[&[Set(P), Call(TO_B, 2)], &[Set(P), Call(TO_C, 2)], &[Call(Route, 3)], SET]),
        ),
        case("a leaf sleeps", SleeperIsOneTurn, twins(&[&[Write(TO_B), Call(TO_D, 1)], RIDE])),
        case(
            "a seat is given back after a timeout",
            WalkSkipsRescues,
            with_timeout(twins(&[&[Get(P), Write(TO_B), Rescue(1), Set(P)]])),
        ),
        case("a loop comes round again", WalkSkipsLoops, twins(&[&[Set(P), Write(TO_B), Repeat(2)]])),
        case("a sleep is skipped", AnySleepEndsTheWalk, twins(&[&[Set(Q), Write(TO_B), If(Q, 1), Sleep, Set(P)]])),
        case(
            "a handler changes its own route, and then takes it",
            WalkTrustsAChangedRoute,
            twins(&[&[Write(TO_B), Redirect(C), Write(Route)]]),
        ),
        case(
            "a rival changes the route that a walk has read",
            WalkReadsNothing,
            rivals(&[&[Write(TO_B), Write(Route)], &[Redirect(C)]]),
        ),
        case(
            "times rise with tickets",
            ClockIsNoPart,
            rivals(&[&[Set(P), Write(TO_B), Set(Clock)], &[Set(P), Write(TO_C), Set(Clock)]]),
        ),
        case(
            "views rise with tickets",
            ViewsKeepNoOrder,
            rivals(&[&[Set(P), Write(TO_B), View(TO_D), Set(Q)], &[Set(P), View(TO_D)]]),
        ),
    ]
}

fn letters() -> Vec<Case> {
    vec![
        case("a call back outlasts its call", CallerPassesItsCallBack, {
            let caller = [Call(TO_B, 1), Rescue(1), Set(P)];
            with_timeout(Scenario::new(&[&caller, &[Call(TO_A, 2)], &[Get(P), Write(TO_C), Set(P)]], &[(A, 0)]))
        }),
        case("tickets reach one target", NoLanes, twins(&[&[Set(P), Write(TO_B)]])),
        case(
            "a call back follows its object's write",
            CallBackSkipsItsLane,
            neighbours(&[&[Call(TO_B, 2)], &[Set(P), Write(TO_A)], &[Set(P), Write(TO_A)]]),
        ),
        case(
            "a call behind one that takes two turns",
            AnyLetterIsFollowed,
            twins(&[&[Write(TO_C), Call(TO_B, 1)], RIDE]),
        ),
        case(
            "a handler with two letters follows a leaf that sleeps",
            OneLightHandlerIsEnough,
            rivals(&[&[Call(TO_B, 2)], &[Write(TO_B), Write(TO_C)], RIDE]),
        ),
        case(
            "one last call to a relay",
            AnyCalleeIsALeaf,
            twins(&[&[Call(TO_B, 1)], &[Call(TO_D, 2), Sleep, Call(TO_D, 3)], GET, SET]),
        ),
        case(
            "a sleeper comes back behind a younger handler",
            SleeperKeepsItsRank,
            rivals(&[&[Sleep, Set(P)], &[Get(P), Write(TO_B), Set(P)]]),
        ),
    ]
}

fn questions() -> Vec<Case> {
    let rerouting = || rivals(&[&[Write(TO_C), Call(TO_B, 2)], &[Call(TO_B, 3)], &[Write(Route)], &[Redirect(C)]]);
    let pings: [&[Op]; 4] = [&[Write(TO_C), Call(TO_B, 1)], SET, RIDE, &[Write(TO_D), Sleep, Write(TO_D)]];
    vec![
        case("an older letter is about to change a callee's route", QuestionsPassOlderHandlers, rerouting()),
        case("a rival changes a callee's route after the answer", AnswersOutliveRivals, rerouting()),
        case(
            "a handler changes its callee's route, and calls it later",
            AnswersOutliveOwnLetters,
            twins(&[&[Call(TO_B, 1), Call(TO_B, 2), Call(TO_B, 1)], &[Write(Route)], &[Redirect(C)]]),
        ),
        case("a deploy deepens a leaf", UsesAreUnchecked, with_deploy(1, 3, twins(&pings))),
        case("a deploy makes a leaf sleep", TurnsAreUnchecked, with_deploy(1, 2, twins(&pings))),
        case(
            "a deploy turns a count two calls deep into a change",
            OnlyTheNearestLetterBinds,
            with_deploy(
                3,
                4,
                rivals(&[&[Set(P), Call(TO_B, 2)], &[Set(P), Call(TO_C, 2)], &[Call(TO_D, 3)], COUNT, SET]),
            ),
        ),
    ]
}

fn passers() -> Vec<Case> {
    let audit = || rivals(&[&[Write(TO_B), Write(TO_C)], &[View(TO_B), View(TO_C)]]);
    vec![
        case("an audit of a move", EveryReaderPasses, audit()),
        case("an audit of a move", LettersAreNoUse, audit()),
        case("a call back reads what its caller then sets", CallBackIsNoUse, {
            rivals(&[&[Call(TO_B, 2), Set(P)], BUMP, &[Call(TO_A, 3)], GET])
        }),
        case(
            "a passer would see what a younger handler has done",
            PasserIgnoresEndedHandlers,
            trio(&[&[Set(Items), Write(TO_B), Get(P), Write(TO_B)], &[Get(Items), Set(Q)], &[Get(Q), Set(P)]]),
        ),
        case("a call would see a client's later event, and miss its earlier one", LettersIgnoreEndedHandlers, {
            let programs: [&[Op]; 4] =
                [&[Write(TO_B), Write(TO_B), Set(P)], &[Set(Q)], &[Call(TO_A, 3)], &[Get(Q), Get(P)]];
            Scenario { has_client: true, ..Scenario::new(&programs, &[(A, 0), (A, 1), (C, 2)]) }
        }),
        case(
            "a callee views its caller, which writes that back",
            CalleesViewIsNoUse,
            rivals(&[&[Call(TO_B, 2), Set(P)], BUMP, &[View(TO_A), Write(TO_C)]]),
        ),
    ]
}

/// An audit uses the dues, and later asks `C` what it has paid. `C` pays once it has news of the second handler's credit.
fn premises() -> Vec<Case> {
    let audit = |uses: &[Op], credit: &[Op], cue| Scenario {
        reaction: Some(Reaction { cue, at: C }),
        ..rivals(&[&[uses, &[Write(TO_B), View(TO_C), Write(TO_B)]].concat(), credit])
    };
    let long_credit = [Add(P), Write(TO_D), Write(TO_D)];
    vec![
        case("an audit reads the dues", NoPremises, audit(GET, COUNT, Cue::Answer)),
        case("an audit resets the dues", ChangedPartsAreNoPremises, audit(BUMP, COUNT, Cue::Answer)),
        case("a credit has one letter", ChangedPartsAreNoPremises, audit(BUMP, &[Add(P), Write(TO_D)], Cue::Answer)),
        case("a credit has a reach", ChangedPartsAreNoPremises, audit(BUMP, &long_credit, Cue::Answer)),
        case("a credit is seen half done", ReadPremisesMayChange, audit(GET, &long_credit, Cue::FirstTurn)),
        case("an audit through a failover", PremisesAreNotLogged, with_failover(audit(BUMP, COUNT, Cue::Answer))),
    ]
}

fn fetches() -> Vec<Case> {
    let check = || rivals(&[&[Set(P), Write(TO_B)], &[Get(P), View(TO_B)]]);
    vec![
        case("a view of a letter's target", FetchesPassLetters, check()),
        case("a view of a letter's target", FetchesOutliveRivals, check()),
        case(
            "a call back views what its caller's other callee changes",
            LateCallBackKeepsItsViews,
            with_timeout(Scenario::new(&[&[Also(TO_B, 1), Write(TO_C)], &[Call(TO_A, 2)], &[View(TO_C)]], &[(A, 0)])),
        ),
        case(
            "the last apples go to those who counted them",
            ItemsAreNoPart,
            rivals(&[&[Get(Items), Write(TO_B), Trade(TO_B)], &[Get(Items), Write(TO_C), Trade(TO_C)]]),
        ),
        case(
            "a look at a buyer between a record and a sale",
            PartyIsNotReached,
            rivals(&[&[Set(P), Write(TO_C), Trade(TO_B)], &[Get(P), View(TO_B)]]),
        ),
        case("an older handler needs an early vote's items", VotesAreKept, twins(&[&[Write(TO_C), Trade(TO_B)]])),
    ]
}

fn failovers() -> Vec<Case> {
    let records = || with_failover(twins(&[&[Set(P), Write(TO_B), Write(TO_C), Set(Q)]]));
    vec![
        case("two records through a failover", RanksAreNotLogged, records()),
        case(
            "a view of a letter's target after a failover",
            LettersReachIsNotLogged,
            with_failover(rivals(&[&[Set(P), Write(TO_B)], &[Get(P), View(TO_B)]])),
        ),
        case(
            "a check and its record through a failover",
            InheritedReachIsPassed,
            with_failover(rivals(&[&[Get(P), Write(TO_B), Set(P)], BUMP])),
        ),
        case(
            "a route that was asked for is lost in a failover",
            ReachGrowsWhenAnswersAreLost,
            with_failover(twins(&[&[Write(TO_C), Call(TO_B, 1)], &[Write(Route)]])),
        ),
    ]
}

/// Each object calls the other, whose callee waits for a letter and then uses what that object's own handler will.
fn crossing() -> Scenario {
    neighbours(&[&[Call(TO_B, 2), Set(P)], &[Call(TO_A, 3), Set(P)], &[Write(TO_C), Set(P)], &[Write(TO_D), Set(P)]])
}

fn purses() -> Scenario {
    neighbours(&[&[Add(P), Call(TO_B, 2), Get(P)], &[Add(P), Call(TO_A, 2), Get(P)], BUMP])
}

fn hangs() -> Vec<Case> {
    let programs: [&[Op]; 4] = [
        &[Write(TO_C), Set(Items), Call(TO_B, 2), Set(Q)],
        &[Write(TO_D), Set(Items), Call(TO_A, 3), Set(Q)],
        &[Write(TO_C), Set(Items)],
        &[Write(TO_D), Set(Items)],
    ];
    vec![
        case("two purses pay each other", NoTracers, purses()),
        case("two purses pay each other", KnockersHold, purses()),
        case("two callees each wait for an older handler", CalleesWaitInRank, crossing()),
        case("a reach grows back around a callee", OnlyTheFirstReachIsLogged, {
            Scenario { failovers: 2, ..neighbours(&programs) }
        }),
        case(
            "a callee knocks, and its caller's next letter waits in its lane",
            AnyKnockerLetsGo,
            with_timeout(twins(&[&[Call(TO_B, 1), Add(P)], &[Set(Q), Call(TO_A, 2), Get(Q)], SET])),
        ),
    ]
}

/// In each, no caller gets `conflict`, unless the mistake is made.
pub fn served_deadlocks() -> Vec<Case> {
    let sweep = |to| [Write(TO_C), Call(to, 2), Set(P)];
    let holder = |to| [Set(P), Write(TO_C), Call(to, 3), Set(P)];
    let barred: [&[Op]; 4] = [&holder(TO_B), &holder(TO_A), &[Get(P), Set(Q)], &[Add(Q), Sleep]];
    vec![
        case("two purses pay each other", NoKnocks, purses()),
        case("two purses pay each other", KnocksIgnoreIntents, purses()),
        case("two purses count, pay each other and write", KnocksIgnorePremises, {
            neighbours(&[&[Add(P), Call(TO_B, 2), Write(TO_C)], &[Add(P), Call(TO_A, 2), Write(TO_D)], BUMP])
        }),
        case("two purses sweep into each other", NoOnePasses, neighbours(&[&sweep(TO_B), &sweep(TO_A), BUMP])),
        case(
            "a reader and a holder call each other",
            ReadersAreNotPreferred,
            neighbours(&[&[Get(P), Call(TO_B, 2), Set(P)], &[Get(P), Write(TO_C), Call(TO_A, 2), Set(P)], BUMP]),
        ),
        case("each callee is barred by a draft that waits for the other's caller", BarsHoldInDeadlocks, {
            Scenario::new(&barred, &[(A, 0), (B, 1), (A, 2), (B, 2)])
        }),
    ]
}

/// Both events of each can have letters out at once. A mistake, if there is one, ends that.
pub fn crowds() -> Vec<Case> {
    let apart = |first: &[Op], second: &[Op], callees: &[&[Op]]| rivals(&[&[first, second], callees].concat());
    let credit: &[Op] = &[Set(P), Call(Route, 3)];
    let deposits = |callees: &[&[Op]]| apart(&[Call(TO_B, 2)], &[Call(TO_C, 2)], callees);
    vec![
        case("two writes", Faithful, apart(&[Write(TO_B), Write(TO_D)], &[Write(TO_C), Write(TO_D)], &[])),
        case("a ticket and two writes", PremisesKeepAllOut, {
            apart(&[Set(P), Write(TO_B), Write(TO_D)], &[Set(P), Write(TO_C), Write(TO_D)], &[])
        }),
        case("a call, and then a common bank", Faithful, {
            apart(&[Call(TO_B, 2), Call(Route, 2)], &[Call(TO_C, 2), Call(Route, 2)], &[BUMP])
        }),
        case("writes in a loop", Faithful, apart(&[Write(TO_B), Repeat(1)], &[Write(TO_C), Repeat(1)], &[])),
        case("a call, a fresh read and a record", Faithful, {
            apart(&[Call(TO_B, 2), View(TO_B), Set(P)], &[Call(TO_C, 2), View(TO_C), Set(P)], &[SET])
        }),
        case("a quote and then a sale", NoLetterIsFollowed, {
            apart(&[Call(TO_D, 2), Trade(TO_B)], &[Call(TO_D, 2), Trade(TO_C)], &[GET])
        }),
        case("a sale and then a write", Faithful, apart(&[Trade(TO_B), Write(TO_B)], &[Trade(TO_C), Write(TO_C)], &[])),
        case("calls in `world.all`", NoLetterIsFollowed, twins(&[&[Also(TO_B, 1), Call(TO_C, 1)], SET])),
        case("two deep, to a bank that only counts", NoCalleeCounts, deposits(&[credit, COUNT])),
        case("one letter to a leaf that sleeps", NoExceptions, twins(&[&[Call(TO_B, 1)], RIDE])),
        case(
            "one letter to a leaf that views along its route",
            NoExceptions,
            twins(&[&[Call(TO_B, 1)], &[View(Route)]]),
        ),
        case("a check, one letter and a count", NoExceptions, twins(&[&[Get(P), Write(TO_B), Add(P)]])),
        case("one letter, and a closing view of its target", NoExceptions, twins(&[&[Write(TO_B), View(TO_B)]])),
        case("two callees record behind each other", CalleesNeverWaitInRank, {
            Scenario::new(&[&[Call(TO_A, 1)], &[Write(TO_D), Set(P)]], &[(B, 0), (C, 0)])
        }),
    ]
}

/// In each, the last event is answered while `B` is cut off. A mistake, if there is one, ends that.
pub fn beside_a_failure() -> Vec<Case> {
    let cut_off = |scenario| Scenario { cut_off: Some(B), ..scenario };
    let sale = |buyer| [Trade(buyer), Write(buyer)];
    let stuck: &[Op] = &[Write(TO_B), Write(TO_D)];
    vec![
        case("a handler that would call `B` only after an error", QuestionsWaitForEver, {
            cut_off(Scenario::new(&[&[Write(TO_C), Rescue(1), Call(TO_B, 1)], &[Write(Route)]], &[(A, 0)]))
        }),
        case("a key check beside two writes", Faithful, cut_off(rivals(&[stuck, &[View(TO_C)]]))),
        case(
            "a key check beside a holder",
            NoOnePasses,
            cut_off(rivals(&[&[Write(TO_B), Write(Hidden(D))], &[View(TO_C)]])),
        ),
        case(
            "a sale beside a buyer who buys again",
            WaitersBarEverything,
            cut_off(trio(&[stuck, &sale(TO_B), &[Write(TO_C)]])),
        ),
    ]
}

/// In each, no later arrival takes a rank while the first event waits, unless the mistake is made.
pub fn streams() -> Vec<Case> {
    let stream = |tip: &[Op]| Scenario::new(&[&[Set(P), Write(TO_C)], tip], &[(A, 0), (A, 1), (A, 1)]);
    let tips = || stream(&[Write(TO_B), Write(TO_D), Add(P)]);
    vec![case("a change amid counts", NoBars, tips()), case("a change amid counts", BarsIgnoreTheCodeAhead, tips())]
}
