//! For each clause of the mechanism, a case that goes wrong without it. A case's name says what goes wrong.

use super::{Case, MORE, case, of, once, peers, rivals, rivals_after, twice};
use crate::hold::Mistake::*;
use crate::hold::program::Ask::{self, Fund, Run, Tick};
use crate::hold::program::Op::{self, *};
use crate::hold::program::{A, B, C, OFFER, Scenario, X, Y};

/// A letter that makes its sender wait, and has no other meaning.
const WAIT: Op = Write(C, X, 1);
/// A client's change to what handlers view.
const RAISE: Ask = Ask::Write(B, X, 1);

pub fn mistakes() -> Vec<Case> {
    [of_the_gate(), of_passing(), of_lanes(), of_drafts(), of_declared_letters(), of_sharing(), of_circles()]
        .into_iter()
        .chain([of_goods(), of_replies(), of_starts()])
        .flatten()
        .collect()
}

fn of_the_gate() -> Vec<Case> {
    let overwrite = [Ask::Write(A, X, 5)];
    let counters =
        of(&[&[Get(X), Write(B, X, 1), Put(Y), Get(X)], &[Get(X), Put(X)]], &[&[Run(A, 0)], &overwrite, &[Run(A, 1)]]);
    let called_back = of(&[&[Call(B, 1), Get(X)], &[Call(A, 2)], &[Set(X, 1)]], &[&[Run(A, 0)], &overwrite]);
    let late = once(&[&[Call(B, 1), Get(X), WAIT, Get(X)], &[Call(A, 2)], &[Set(X, 1)]]).with_timeout();
    let cancel = rivals(&[&[After(2), WAIT, Get(Y), Set(X, 1)], &[Cancel, Set(Y, 1), Get(X)], &[]]);
    let firing = of(&[&[After(2)], &[Now, Write(B, Y, 1), Cancel], &[Now]], &[&[Run(A, 0), Run(A, 1)], &[Tick]]);
    let sends = rivals(&[&[Send(B, 2), WAIT, Send(B, 2)], &[Send(B, 3)], &[Add(X)], &[Get(X)]]);
    let trades = rivals(&[&[Trade, Write(B, X, 1), Get(X)], &[Trade, Put(X)]]).with_coins(1);
    let withdrawn = of(
        &[&[Set(OFFER, 1)], &[WAIT, Redeem], &[Redeem]],
        &[&[Run(A, 0), Ask::Withdraw(A)], &[Run(A, 1)], &[Run(A, 2)]],
    );
    let late_offer = rivals(&[&[Redeem, WAIT, Get(X)], &[Set(OFFER, 1), Set(X, 1)]]);
    let appraised = |view| rivals(&[&[Call(B, 2), Put(X)], &[Add(X)], &[view]]);
    vec![
        case("a plain write is overwritten", WritesAlwaysPass, counters.clone()),
        case("a write is overwritten after a failover", UsesAreNotLogged, counters.clone().failing_at(A)),
        case("a rival gets in after a failover", GateIsNotLogged, counters.failing_at(A)),
        case("a write comes between a call back and its caller", CallBackUsesAreForgotten, called_back),
        case("a call back comes in after its call timed out", LateCallBackEnters, late),
        case("a passer cancels a holder's timer", TimersAreNoPart, cancel),
        case("a timer fires after its cancelling was decided", FiringIsNoPart, firing.plain()),
        case("a passer's send comes between a holder's two", SendsAreNoPart, sends),
        case("a passer sees a holder's trade", ItemsAreNoPart, trades),
        case("a withdrawal is followed by its trade", HolderChecksItsOfferOnce, withdrawn.with_coins(2).failing_at(A)),
        case("a holder sees an event, and not its offer", OffersAreNoPart, late_offer.with_coins(1)),
        case("a callee's view is written back over a passer's count", CalleesViewJoinsNothing, appraised(Fresh(A))),
        case("a callee's old view is written back", CalleeViewsAReplica, appraised(View(A))),
        case("a failover forgets a callee's view", CalleesViewIsNotLogged, appraised(View(A)).failing_at(A)),
    ]
}

fn of_passing() -> Vec<Case> {
    let newer = |look, change| rivals_after(&[&[look, WAIT, Put(Y), Get(X)], &[look, Put(X)]], &[change]);
    let sign = rivals(&[&[Write(B, X, 1), WAIT, Set(X, 1)], &[Set(X, 2), Send(B, 2)], &[Set(X, 2)]]);
    let nested = rivals(&[&[Call(B, 2), MORE], &[Add(X)], &[Call(A, 3), MORE], &[Get(X), WAIT, Get(X)]]);
    let timers = once(&[&[After(1), Also(2)], &[WAIT, Set(X, 1)], &[Set(X, 2)]]);
    let bid = rivals_after(&[&[Now, Fresh(B), Set(X, 1)], &[Get(X)], &[]], &[Tick, Run(A, 2), Tick]).impatient();
    let events = of(&[&[WAIT, Set(X, 1)], &[Set(X, 2)]], &[&[Run(A, 0), Run(A, 1)]]).piped();
    let sends = once(&[&[Send(B, 1), Send(B, 2)], &[WAIT, Set(X, 1)], &[Set(X, 2)]]);
    let vote = peers(&[&[WAIT, Get(X), Call(B, 2)], &[WAIT, Get(X), Call(A, 2)], &[Trade, Set(X, 2)]]).with_coins(1);
    vec![
        case("a passer's update is lost", PasserClashes, rivals(&[&[Get(X), WAIT, Get(X), Put(X)], &[Add(X)]])),
        case("a sign ends unlike its shop", PasserSendsBehindALetter, sign),
        case("a passer sees half", PasserReadsAChange, rivals(&[&[Set(X, 1), WAIT, Set(Y, 1)], &[Get(X), Get(Y)]])),
        case("a holder sees what came of a newer view than its own", PasserViews, newer(View(B), RAISE)),
        case("a holder sees what came of a later time than its own", PasserReadsTheClock, newer(Now, Tick)),
        case("a passer changes what a call back has read", PasserIgnoresCallsBack, nested),
        case("a later timer ends first", TimersPass, timers),
        case("a bid lands after one who saw the auction closed", PausedLookIsPassed, bid),
        case("an avatar's events change places", PasserLeavesItsLane, events),
        case("two sends change places", PasserLeavesItsLane, sends),
        case("two passers take turns at one coin for ever", PasserTriesAgain, vote),
    ]
}

fn of_lanes() -> Vec<Case> {
    let events = of(&[&[Trade, Set(X, 1)], &[Set(X, 2)]], &[&[Run(A, 0), Run(A, 1)]]).with_coins(1);
    let then_write = |programs: &[&[Op]]| of(programs, &[&[Run(A, 0), Ask::Write(A, X, 6)], &[Run(A, 1)]]).piped();
    let unhindered = of(&[&[Set(X, 1)]], &[&[Run(A, 0), Ask::Write(A, X, 6)]]).piped();
    let at_sharer = then_write(&[&[Get(X)], &[Write(B, Y, 1), Set(X, 1)]]).plain();
    let late = of(
        &[&[Write(A, X, 1), Set(X, 1)], &[Get(X), Call(B, 2)], &[Get(X), Write(A, X, 2), MORE]],
        &[&[Run(B, 0)], &[Run(A, 1)]],
    );
    let send_then_call = once(&[&[Send(B, 1), Call(B, 2)], &[Fresh(C), Set(X, 1)], &[Get(X)]]);
    let send_then_call_back = once(&[&[Get(X), Call(B, 1)], &[Send(A, 2), Call(A, 2)], &[Get(X), Put(X)]]);
    let lamp = rivals(&[&[Set(X, 1), Call(B, 2)], &[Set(X, 2), Write(B, X, 2)], &[Set(X, 1)]]);
    let lamp_calls = peers(&[&[Set(X, 1), Write(B, X, 1)], &[Get(X), Call(A, 2), MORE], &[Set(X, 2), Write(B, X, 2)]]);
    let timers = once(&[&[After(1), Also(2)], &[Fresh(B), Set(X, 1)], &[Set(X, 2)]]);
    vec![
        case("an avatar's second event ends first", NoLanes, events.piped()),
        case("a client's write passes its event, which no one keeps out", WritePassesItsClientsEvent, unhindered),
        case("a client's write passes its event at a sharer", WritePassesAClashingEvent, at_sharer),
        case("a write that timed out lands on a later one", LateWriteLandsLast, late.with_timeout()),
        case("a call passes its own send", LettersPassSends, send_then_call),
        case("a call back is refused behind its own send", CallBackWaitsForSends, send_then_call_back),
        case("a lamp ends unlike its switch", DeclaredPassEachOther, lamp),
        case("a lamp that calls its switch ends unlike it", CallBackPassesDeclared, lamp_calls),
        case("a door's later timer ends first", TimersPassEachOther, timers),
    ]
}

fn of_drafts() -> Vec<Case> {
    let older_view = rivals_after(&[&[View(B), Put(X), Trade], &[View(B), Put(X)]], &[RAISE]).with_coins(1);
    let bid = rivals_after(&[&[Now, StopIf, Fresh(B), Trade, Set(X, 1)], &[Get(X), Put(Y)]], &[Tick]).with_coins(1);
    let after_time = rivals_after(&[&[Now, Fresh(B), Put(X)], &[Set(Y, 1)]], &[RAISE, Tick]);
    let after_view = rivals_after(&[&[View(C), Fresh(B)], &[Set(Y, 1)]], &[RAISE, Ask::Write(C, X, 1)]);
    let flag = rivals_after(&[&[Get(X), Fresh(B), Get(Y)], &[Set(X, 0), Set(Y, 1)], &[Set(X, 1)]], &[Run(A, 2), RAISE]);
    let by_call = rivals(&[&[Fresh(B), Put(X)], &[Call(C, 2), Set(X, 2)], &[Write(B, X, 1)]]);
    let copy: &[Op] = &[Fresh(B), Put(X)];
    let flags = peers(&[&[Set(X, 1), Sleep, Fresh(B)], &[Set(X, 1), Sleep, Fresh(A)]]);
    let refusal = rivals_after(&[&[Get(X), Trade, Put(Y)], &[Set(X, 1)]], &[Fund]);
    let cancel = of(&[&[After(1)], &[Fresh(B), Set(X, 1)], &[Cancel, Get(X)]], &[&[Run(A, 0), Run(A, 2)]]);
    let light = of(&[&[View(B), Fresh(C), Get(X)], &[View(B), Put(X)]], &[&[RAISE, Run(A, 1)]]);
    let in_line = rivals(&[&[Trade], &[Write(B, X, 1), Trade]]);
    let at_letter = of(
        &[&[Write(B, X, 1)], &[Trade, View(B)], &[Get(X), WAIT, Trade]],
        &[&[Run(A, 0)], &[Run(A, 1)], &[Run(B, 2)]],
    );
    let at_knock = peers(&[&[Trade, Call(B, 2), MORE], &[WAIT, Trade], &[]]);
    let reward = twice(&[&[Fresh(B), StopIf, Write(B, X, 1)]]);
    vec![
        case("an older view overwrites a newer", OnlyFieldsOutdateADraft, older_view),
        case(
            "an audit finds one coin on both sides",
            OnlyDraftsWithChangesAreOutdated,
            rivals(&[&[Get(X), Fresh(B)], &[Set(X, 1), Write(B, X, 1)]]),
        ),
        case("a bid lands after the auction", OnlyFieldsOutdateADraft, bid),
        case("a fresh view is older than the time before it", FreshAnswerIgnoresClockAndViews, after_time),
        case("a fresh view is older than the view before it", FreshAnswerIgnoresClockAndViews, after_view),
        case("a fresh view misses what was done under a flag", FreshAnswerComparesValues, flag),
        case("a fresh view misses what a rival's call did", FreshAnswerOutlivesAReceipt, by_call),
        case("a reward is given twice after a fresh view", FreshAnswerOutlivesADeclared, reward),
        case("a fresh view is older than a rival's", FreshAnswerIsNotRaised, rivals_after(&[copy, copy], &[RAISE])),
        case("neither sees the other's flag", FreshReadSeesOnlyWhatIsSaved, Scenario { lagging: vec![A, B], ..flags }),
        case("an old refusal is recorded", RefusalIsAlwaysReused, refusal),
        case("a cancelled timer takes effect", CancelledTimerRuns, cancel),
        case("a watch sees its object go back", WatchKeepsItsView, Scenario { watch: Some(0), ..light }),
        case("a holder waits for a coin that is reserved in its line", VotesNeverLapse, in_line.with_coins(1)),
        case("a coin is reserved behind a letter that needs it", VotesOutwaitDeclared, at_letter.with_coins(1)),
        case("a coin is reserved behind a knock that needs it", VotesOutwaitKnocks, at_knock.with_coins(1)),
    ]
}

fn of_declared_letters() -> Vec<Case> {
    let record = twice(&[&[Get(X), Write(B, X, 1), Get(X), Put(X)]]);
    let own_call = rivals(&[&[Set(X, 1), Call(A, 2)], &[Get(X)], &[Add(X)]]);
    let ticket = |printer| twice(&[&[Get(X), Put(X), Call(B, 1)], &[printer], &[Get(X)]]);
    let reward = twice(&[&[View(B), StopIf, Write(B, X, 1)]]);
    let by_clerk = twice(&[&[Call(C, 1), StopIf, Write(B, X, 1)], &[Fresh(B)]]);
    vec![
        case("a record after a write is lost", AnyWriteLetsGo, record),
        case("a rival comes before a handler's call to itself", LetterToItselfLetsGo, own_call),
        case("a call back finds the next ticket's number", AnyCalleeIsALeaf, ticket(Call(A, 2))),
        case("a former leaf finds the next ticket's number", LeafIsNotEnforced, ticket(Call(A, 2)).redeployed()),
        case("a fresh view finds the next ticket's number", LeafReadsFresh, ticket(Fresh(A))),
        case("a view finds the next ticket's number", LeafViewsItsCaller, ticket(View(A))),
        case("a reward is given twice", ReadsPassDeclared, reward.clone()),
        case("a reward is given twice across a failover", DeclaredAreNotLogged, reward.failing_at(A)),
        case("a reward that a clerk checks is given twice", CallsPassDeclared, by_clerk),
    ]
}

fn of_sharing() -> Vec<Case> {
    let (to_b, to_c) = (Write(B, Y, 1), Write(C, Y, 1));
    let timed = |last: Op, rival: &[Op]| {
        rivals_after(&[&[Now, Call(B, 2), last], rival, &[], &[Set(X, 1)], &[Set(X, 2)]], &[Tick]).plain()
    };
    let stamp: &[Op] = &[Now, Get(X), Set(X, 2)];
    let set = rivals_after(&[&[Call(B, 2), Set(X, 1)], stamp, &[Now]], &[Tick]).plain();
    let till = rivals(&[&[Get(Y), StopIf, to_b, Add(X)], &[Set(Y, 1), Get(X)]]).plain();
    let crossed = rivals(&[&[Get(X), to_b, Add(Y)], &[Get(Y), to_c, Add(X)]]).plain();
    let check = rivals(&[&[Get(X), to_b, Get(X), Put(X)], &[Add(X)]]).plain();
    let written = Scenario { clients: vec![vec![Run(A, 0)], vec![Ask::Write(A, X, 5)]], ..check.clone() };
    let holder = of(
        &[&[to_b, Add(X)], &[Get(Y), Fresh(C), Get(X), Fresh(C), Put(X)]],
        &[&[Run(A, 0)], &[Run(A, 1)], &[Ask::Write(A, Y, 1)]],
    );
    let toll = twice(&[&[Call(B, 1), Add(X), Get(X)], &[Get(X), Put(X)]]).plain();
    let misproved = Scenario { is_misproved: true, ..timed(Set(X, 1), stamp) };
    let sign = rivals(&[&[to_b, Set(X, 1), Send(C, 2)], &[Write(C, X, 2), Get(X), Set(X, 2)], &[Set(X, 1)]]).plain();
    let stamped_late =
        of(&[&[to_b, Now, Put(X)], &[Now, Call(C, 2), Get(X)], &[]], &[&[Run(A, 0)], &[Run(A, 1)], &[Tick]]).plain();
    let called_back = twice(&[&[Get(X), Call(B, 1)], &[Call(A, 2)], &[Add(X)]]).guessing();
    let guesser =
        of(&[&[Call(B, 2)], &[Write(C, X, 2)], &[Write(C, X, 1)]], &[&[Run(A, 0), Run(A, 1)]]).piped().guessing();
    vec![
        case(
            "a follower's time is overwritten by an older",
            FollowerEndsFirst,
            timed(Set(X, 1), &[Now, to_c, Set(X, 2)]),
        ),
        case("a shop is open, and its sign says closed", FollowerPassesASend, sign),
        case("a follower finds a time that has yet to come", FollowerHasAnOlderTime, stamped_late),
        case("two guessers check before either is called back", GuessIsNotChecked, called_back),
        case("a guesser starts again behind its avatar's next event", GuesserLeavesItsLane, guesser),
        case("an older time overwrites a newer", NothingAheadIsKept, timed(Set(X, 1), stamp)),
        case("a wrong proof lets an older time overwrite a newer", ProofIsNotEnforced, misproved),
        case("an assignment lands late, as if it were a count", AnyChangeIsACount, set),
        case("an older time is sent last", SendsAlwaysCount, timed(Send(C, 3), &[Now, to_c, Send(C, 4)])),
        case("a till is emptied before an earlier count", CountsAreNeverKept, timed(Add(X), &[Now, Get(X), Set(X, 0)])),
        case("a till closes between a check and its count", NothingSoFarIsKept, till),
        case("each counts what the other has checked", SharersIgnoreCounts, crossed),
        case("a handler comes between a check and its record", DraftsPassSharers, check.clone()),
        case("a write comes between a check and its record", WritesPassSharers, written),
        case("a failover forgets a check", FootprintIsNotLogged, check.failing_at(A)),
        case("a holder overwrites a count", HolderJoinsSharers, holder.plain().impatient()),
        case("a toll and its callee number two visitors differently", SharersResumeInAnyOrder, toll),
    ]
}

fn of_circles() -> Vec<Case> {
    let pay = |to| [Get(X), Put(X), Call(to, 2), MORE];
    let purses = peers(&[&pay(B), &pay(A), &[Get(X), Put(X)]]);
    let own_call = twice(&[&[Set(X, 1), Call(A, 1), MORE], &[Get(X)]]);
    let behind_a_letter = |op| peers(&[&[Write(B, X, 1)], &pay(A), &[op]]);
    let sharers = peers(&[&[Get(X), Call(B, 2), Set(X, 3)], &[Get(X), Call(A, 2), Set(X, 3)], &[Add(X)]]).plain();
    vec![
        case("two purses wait for each other", CirclesAreNotParted, purses.clone()),
        case("a circle closes again at once", HolderComesStraightBack, purses.clone()),
        case("a payment is made twice", RestartAfterAChange, purses),
        case("a handler knocks at its own gate", KnocksAtItself, own_call),
        case(
            "a call back's view waits for a letter that waits for it",
            TracerIgnoresDeclared,
            behind_a_letter(View(B)),
        ),
        case("a call back's write is stuck in its lane", TracerIgnoresLanes, behind_a_letter(Write(B, X, 2))),
        case("two sharers wait for each other", TracerIgnoresSharers, sharers),
    ]
}

fn of_goods() -> Vec<Case> {
    let mint: &[Op] = &[Mint];
    let deposit = rivals(&[&[Mint, WAIT, Burn], &[Burn]]);
    let discarded = of(&[&[Mint, WAIT, Burn, Trade]], &[&[Run(A, 0)], &[Ask::Discard(A)]]).with_coins(1);
    vec![
        case("a passer burns what a holder has minted", GoodsAreNoPart, deposit.failing_at(A)),
        case("one item is burned twice", HolderChecksItsBurnOnce, discarded),
        case(
            "a fresh view is older than the ticket burned before it",
            FreshAnswerIgnoresGoods,
            rivals_after(&[&[Burn, Fresh(B)], mint], &[RAISE]),
        ),
    ]
}

fn of_replies() -> Vec<Case> {
    let ask = Inquire(B, 2, 3);
    let passed = rivals(&[&[ask, WAIT, Get(Y), Set(X, 1)], &[CancelReplies, Set(Y, 1), Get(X)], &[], &[]]);
    let cancelled = of(&[&[ask], &[CancelReplies, Get(X)], &[], &[Fresh(C), Set(X, 1)]], &[&[Run(A, 0), Run(A, 1)]]);
    let viewed = once(&[&[ask], &[], &[Set(X, 1)], &[View(B)]]);
    vec![
        case("a passer cancels a holder's reply", RepliesAreNoPart, passed),
        case("a cancelled reply takes effect", CancelledReplyRuns, cancelled.with_timeout()),
        case("a reply's view lacks what its send has done", ReplyRaisesNoFloor, viewed.failing_at(A)),
    ]
}

fn of_starts() -> Vec<Case> {
    let asleep = once(&[&[Get(X)], &[Sleep, Set(X, 1)]]).starting(A, 1);
    let parcel = once(&[&[Send(B, 1), Write(B, X, 1)], &[Get(X)], &[Fresh(C)]]).starting(B, 2);
    // The holder's write waits for the start only behind its send.
    let stranger =
        of(&[&[WAIT, Get(X), Send(B, 3), Write(B, Y, 1), Get(X)], &[Call(A, 2)], &[Set(X, 1)], &[]], &[&[Run(A, 0)]]);
    vec![
        case("an event finds its object half made", EventsPassAStart, asleep),
        case("a write passes its own send at a closed object", WritePassesSendsAtAStart, parcel.failing_at(B)),
        case("a start runs inside a holder that has not called it", AnyHolderLends, stranger.starting(B, 1)),
    ]
}
