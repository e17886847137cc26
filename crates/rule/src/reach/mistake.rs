//! The mistakes that can be planted in the rule. Each leaves out one clause, and `cases` shows what goes wrong then.

use super::Setting;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Mistake {
    /// The rule as it is.
    Faithful,

    // The walk. Checks at run time would turn these into `conflict`, so they are planted without those checks.
    OnlyOwnParts,
    OnlyDirectTargets,
    NoCalleesViews,
    UnknownIsNothing,
    CallerIsLikeAnyObject,
    DeeperChangesAreCounts,
    SleeperIsOneTurn,

    // The walk, with the checks.
    WalkSkipsRescues,
    WalkSkipsLoops,
    AnySleepEndsTheWalk,
    WalkTrustsAChangedRoute,
    WalkReadsNothing,
    ClockIsNoPart,
    ViewsKeepNoOrder,
    NoCalleeCounts,

    // Letters.
    NoLanes,
    CallBackSkipsItsLane,
    CallerPassesItsCallBack,
    AnyLetterIsFollowed,
    NoLetterIsFollowed,

    // Questions and bounds.
    QuestionsPassOlderHandlers,
    QuestionsWaitForEver,
    AnswersOutliveRivals,
    AnswersOutliveOwnLetters,
    UsesAreUnchecked,
    TurnsAreUnchecked,
    OnlyTheNearestLetterBinds,

    // Passing.
    NoOnePasses,
    EveryReaderPasses,
    PasserIgnoresEndedHandlers,
    LettersIgnoreEndedHandlers,
    LettersAreNoUse,
    CalleesViewIsNoUse,
    CallBackIsNoUse,

    // Premises.
    NoPremises,
    ChangedPartsAreNoPremises,
    ReadPremisesMayChange,
    PremisesKeepAllOut,
    PremisesAreNotLogged,

    // Fairness.
    NoBars,
    BarsIgnoreTheCodeAhead,
    WaitersBarEverything,

    // Views and trades.
    FetchesPassLetters,
    FetchesOutliveRivals,
    LateCallBackKeepsItsViews,
    ItemsAreNoPart,
    PartyIsNotReached,
    VotesAreKept,

    // Handlers with one letter.
    NoExceptions,
    OneLightHandlerIsEnough,
    AnyCalleeIsALeaf,

    // Deadlocks.
    NoTracers,
    NoKnocks,
    KnockersHold,
    KnocksIgnoreIntents,
    KnocksIgnorePremises,
    AnyKnockerLetsGo,
    ReadersAreNotPreferred,
    BarsHoldInDeadlocks,
    CalleesWaitInRank,
    CalleesNeverWaitInRank,

    // Sleeps and failover.
    SleeperKeepsItsRank,
    RanksAreNotLogged,
    LettersReachIsNotLogged,
    OnlyTheFirstReachIsLogged,
    InheritedReachIsPassed,
    ReachGrowsWhenAnswersAreLost,
}

impl Setting<'_> {
    pub(super) fn leaves_uses_unchecked(self) -> bool {
        use Mistake::*;
        let is_in_walk = matches!(self.mistake, OnlyOwnParts | OnlyDirectTargets | NoCalleesViews | UnknownIsNothing)
            || matches!(self.mistake, CallerIsLikeAnyObject | DeeperChangesAreCounts | SleeperIsOneTurn);
        is_in_walk || matches!(self.mistake, UsesAreUnchecked | SleeperKeepsItsRank)
    }
}
