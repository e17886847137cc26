//! Handlers that must overlap, and what that lets others see.

use super::{Case, MORE, case, of, rivals, rivals_after, twice};
use crate::hold::Mistake::{self, *};
use crate::hold::program::Ask::{self, Fund, Read, Run, Tick};
use crate::hold::program::Op::{self, *};
use crate::hold::program::{A, B, C, Scenario, X, Y};

/// Three visitors come to A at once, while the time and the object that they read change.
pub fn crowds() -> Vec<Case> {
    let crowd = |lines: &[Op]| {
        let clients: [&[Ask]; 4] = [&[Run(A, 0)], &[Run(A, 0)], &[Run(A, 0)], &[Ask::Write(B, X, 1), Tick]];
        of(&[lines, &[Get(X), Put(X)], &[Fresh(B)]], &clients).with_coins(3).impatient()
    };
    let bell = crowd(&[Fresh(B), Get(X), Put(X), Write(C, Y, 1)]);
    vec![
        case("a stall", None, crowd(&[Get(X), Put(X), Now, Trade])),
        case("a stall with a poor buyer", None, crowd(&[Get(X), Trade, StopUnless, Get(X), Put(X)]).with_coins(2)),
        case("a stall that reads after its sale", None, crowd(&[Trade, Add(X), Fresh(B)]).plain()),
        case("a door that reads fresh and counts", None, crowd(&[Get(Y), Fresh(B), Get(X), Put(X)])),
        case("a bell that writes", None, crowd(&[Write(B, Y, 1)])),
        case("a bell that calls", None, crowd(&[Call(B, 1)])),
        case("a bell that counts and writes", None, crowd(&[Get(X), Put(X), Write(B, Y, 1)])),
        case("a bell whose callee reads fresh", None, crowd(&[Add(X), Call(C, 2)])),
        case("a bell that counts, writes and reads", None, crowd(&[Add(X), Write(C, Y, 1), Fresh(B)]).plain()),
        case("a bell that reads fresh, counts and writes", DeclaredWaitForEachOther, bell.clone()),
        case("the same bell, whose views its letters cannot spoil", EveryDeclaredSpoilsAnswers, bell),
        case("a toll that trades, counts and calls", None, crowd(&[Trade, Get(X), Put(X), Call(B, 1)])),
        case("a toll that reads a price, calls and counts", None, crowd(&[Get(Y), Call(B, 1), Add(X), Get(X)]).plain()),
        case(
            "a judge that views, calls and records",
            NoOneFollows,
            crowd(&[View(B), Call(C, 1), Get(X), Put(X)]).plain(),
        ),
        case("a smith that mints what it sells", None, crowd(&[Mint, Trade, Burn, Add(X)])),
        case(
            "a bell that takes the time, writes and sends",
            NoOneFollowsASender,
            crowd(&[Now, Write(C, Y, 1), Send(C, 1)]).plain(),
        ),
        case("a toll that views a price, calls and counts", None, crowd(&[View(B), Call(C, 1), Add(X)]).plain()),
    ]
}

/// The first client's handler needs B, and the second's does not.
pub fn beside_a_failure() -> Vec<Case> {
    let alike = |lines: fn(usize, usize) -> Vec<Op>| rivals(&[&lines(B, X), &lines(C, Y), &[Get(X), Put(X)]]).plain();
    let beside = |first: &[Op], second: &[Op]| rivals(&[first, second, &[Get(X)]]).with_coins(1);
    let (record, stall) = ([Get(X), Call(B, 2), Put(X)], [Get(Y), Trade, Add(Y)]);
    let own_key = alike(|to, key| vec![View(to), Get(key), Write(to, X, 1), Now, Put(key)]);
    let set_twice = Scenario { is_keyed: true, ..alike(|to, key| vec![Set(key, 1), Call(to, 2), Set(key, 2)]) };
    let with_line = of(
        &[&[Write(B, X, 1)], &[Write(C, X, 1)], &[Call(C, 3), MORE], &[]],
        &[&[Run(A, 0)], &[Run(A, 1)], &[Run(A, 1)], &[Run(A, 2)]],
    );
    vec![
        case("a bell", None, alike(|to, _| vec![Add(X), Call(to, 2)])),
        case("a bell that reads afterwards", None, alike(|to, _| vec![Add(X), Write(to, X, 1), Fresh(C)])),
        case("a loop of retries", None, alike(|to, _| vec![Write(to, X, 1), Sleep, Call(to, 2)])),
        case("a bell with a would-be holder in its line", HolderOutwaitsAFailure, with_line.impatient()),
        case("a toll", NothingIsACount, alike(|to, _| vec![Get(Y), Call(to, 2), Add(X), Get(X)])),
        case("a toll that reads the clock", NothingIsACount, alike(|to, _| vec![Now, Get(Y), Call(to, 2), Add(X)])),
        case("a toll that sends", None, alike(|to, _| vec![Get(Y), Call(to, 2), Add(X), Send(C, 2)])),
        case(
            "a look at a toll's count",
            NothingIsACount,
            beside(&[Get(Y), Call(B, 2), Add(X)], &[Now, Get(X)]).plain(),
        ),
        case("a record under a key of its own", None, own_key),
        case("a key that is set before the call and after it", None, set_twice),
        case("a stall beside a holder", NoOnePasses, beside(&record, &stall)),
        case(
            "a stall that looks, beside a sharer",
            None,
            beside(&record, &[&[View(C), Now], &stall[..]].concat()).plain(),
        ),
    ]
}

/// Three visitors ask A for a prize, which B counts in X as it gives it, and A in X afterwards. With how many there are.
pub fn prizes() -> Vec<(i8, Case)> {
    let shapes: [(i8, &str, &[Op]); 3] = [
        (3, "a prize for each", &[Get(Y), Call(B, 1), StopIf, Add(X)]),
        (1, "one prize, with a flag", &[Get(X), StopIf, Call(B, 1), Set(X, 1)]),
        (1, "one prize, with a count", &[Get(X), StopIf, Call(B, 1), StopIf, Add(X)]),
    ];
    let with_failovers = |(most, name, lines): (i8, &'static str, &[Op])| {
        let calm = of(&[lines, &[Add(X)]], &[&[Run(A, 0)], &[Run(A, 0)], &[Run(A, 0)]]).plain();
        [A, B].map(|object| (most, case(name, Mistake::None, calm.clone().failing_at(object))))
    };
    shapes.into_iter().flat_map(with_failovers).collect()
}

/// All the known ways to tell that handlers have overlapped. None loses an update.
pub fn visible_overlaps() -> Vec<Case> {
    let bell: &[Op] = &[Set(X, 1), Write(B, X, 1)];
    let by_client = of(&[bell, &[Get(X)]], &[&[Run(A, 0)], &[Run(A, 1), Read(B)]]);
    let by_object = of(&[bell, &[Get(X)], &[Call(A, 1), Fresh(B)]], &[&[Run(A, 0)], &[Run(C, 2)]]);
    let after_write = rivals_after(&[&[Write(B, X, 1), Set(Y, 1)], &[Get(Y)]], &[Read(B)]);
    let after_time = rivals_after(&[&[Now, Write(B, X, 1), Set(Y, 1)], &[Get(Y)]], &[Tick]);
    let counts = rivals_after(&[&[Now, Write(B, X, 1), Add(X), Get(X)], &[Now, Write(C, X, 1), Add(X)]], &[Tick]);
    let tickets = twice(&[&[Get(X), Put(X), Call(B, 1)], &[View(A)]]).redeployed();
    vec![
        case("a client finds a bell rung, and its letter not landed", None, by_client),
        case("an object finds a bell rung, and its letter not landed", None, by_object),
        case("a client sees a holder's write, and then passes that holder", None, after_write),
        case("a client waits for a later time than a holder's, and then passes it", None, after_time),
        case("a count lands after that of a rival with a later time", None, counts.plain()),
        case("a leaf views its caller, by an id that the deploy cannot follow", None, tickets),
    ]
}

/// A draft that runs again may keep an answer from before a rival's turn, if it cannot tell.
pub fn older_than_the_line() -> Vec<Case> {
    vec![
        case("a fresh view", None, rivals_after(&[&[Fresh(B), Put(X)], &[Set(X, 2)]], &[Ask::Write(B, X, 1)])),
        case("a refusal that changes nothing", None, rivals_after(&[&[Get(X), Trade], &[Set(X, 1)]], &[Fund])),
    ]
}
