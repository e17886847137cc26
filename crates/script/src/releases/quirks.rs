//! Every way in which an earlier release ran a handler otherwise. The rest of the engine asks for these by name, and
//! knows of no release.

use super::{Format, Rules};
use std::borrow::Cow;

#[derive(Clone, Copy)]
pub enum Quirk {
    /// Every wait ended a turn, and nothing else did.
    EveryWaitEndsTurn,
    /// Nothing watched for a lost update, except in an assignment to a field that had not been read again.
    NoGuard,
    /// The state took a table with a metatable, a second name or a gap, and kept no nulls.
    LooseTables,
    /// A view of the handler's own object lacked its unsaved changes.
    OwnViewIsSaved,
    RoundsLongNumbers,
    FirstGenerator,
    /// A `pcall` got a table, and not Luau's text, for any write to a frozen table.
    ExplainsEveryFrozenTable,

    /// The library was smaller, values had no vectors, timers had no ids, and refusals had other words.
    FirstLibrary,
    /// A `conflict` gave shorter advice.
    ShortAdvice,

    /// A store gave copies of its tables, passed for a table itself, and ignored extra arguments.
    LooseStores,
    UnsignedZero,
    /// To decode a value and encode it again could change it, so no part may be skipped.
    EagerDecoding,
    /// An offer with `want` still covered a trade after `math.random`.
    TradesAfterDraw,

    /// A listing, a count or a view of the handler's own object did not count as a read of what it showed.
    FewerLooks,
    /// Stacks, branches and the arguments of calls did not count towards a handler's limits.
    FewerLimits,
    /// A callee's `math.random` did not count as its caller's.
    OwnDrawsOnly,
    /// A constant that was put in the state became a copy at each pause, and not before each trade.
    PausesCopyConstants,
    /// A `Lost` note did not name its write.
    BareLostNotes,
    /// Tables grew as in stock Luau. See `lanternfall_luau::mark_tables`.
    UnmarkedTables,

    /// Sleeps and locks took no options, plain writes landed during any wait, and a trace judged each write.
    NoGate,
    /// Writes and calls had no option `hold`.
    NoHold,
    /// Sends and emits took no options, and there were no listens.
    PlainMessages,
    /// A list of legs was no trade, and there was no `world.offer`.
    OneLeg,
    /// No item's name had a creator or a serial, and `self.creator` was nil.
    NoGoods,
    /// A store's `page` first saved every edited table, and not only those that it could list.
    PagesSaveAllTables,

    /// Each turn decoded its own table for a field or key, so an earlier one showed no later change. `self.state` was one table
    /// whatever was assigned to it.
    TablesLastOneTurn,
    /// A list kept the nulls at its end when entries were removed.
    ShortListsKeepNulls,
    /// Nothing noted who had changed what a handler had seen.
    NoReviewNotes,

    /// A shift by 2^31 bits or more left its value as it was.
    IgnoresFarShifts,
    /// No error suggested `store:ahead`.
    NeverSuggestsAhead,
}

/// Words of a `conflict`, and what they were under a quirk, newest first. A handler may keep a message, so its replay must
/// get the same one. Any other that a script can catch needs such an entry before it is reworded.
const REWORDED: [(Quirk, &str, &str); 3] = [
    (Quirk::NoGate, "or give the sleep or lock { hold = true }", "or take world.lock first"),
    (
        Quirk::ShortAdvice,
        "use only what you read after the wait, or take world.lock first",
        "read it again after the wait, or use world.lock",
    ),
    (Quirk::ShortAdvice, "again after the wait, or from its store.", "again after the wait."),
];

impl Rules {
    #[inline(always)]
    pub fn have(self, quirk: Quirk) -> bool {
        use Quirk::*;
        match quirk {
            EveryWaitEndsTurn | NoGuard | LooseTables | OwnViewIsSaved => self.format == Format::First,
            RoundsLongNumbers | FirstGenerator | ExplainsEveryFrozenTable => self.format == Format::First,
            FirstLibrary => self.refusals == Format::First,
            NoHold => self.format <= Format::Fourth && !self.was_given_hold,
            ShortAdvice => self.refusals <= Format::Second,
            LooseStores | UnsignedZero | EagerDecoding | TradesAfterDraw => self.format <= Format::Second,
            FewerLooks | FewerLimits | OwnDrawsOnly => self.format <= Format::Third,
            PausesCopyConstants | BareLostNotes | UnmarkedTables => self.format <= Format::Third,
            NoGate | OneLeg | NoGoods | PlainMessages | PagesSaveAllTables => self.format <= Format::Fourth,
            ShortListsKeepNulls | NoReviewNotes => self.format <= Format::Fifth,
            IgnoresFarShifts | NeverSuggestsAhead => self.predates_ranks,
            TablesLastOneTurn => self.format != Format::Current,
        }
    }

    pub fn wording(self, message: &str) -> Cow<'_, str> {
        let rewordings = REWORDED.iter().filter(|(quirk, ..)| self.have(*quirk));
        rewordings.fold(message.into(), |message, (_, new, old)| message.replace(new, old).into())
    }
}
