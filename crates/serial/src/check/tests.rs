//! Histories that keep the rule, each with a doctored twin that the checker must object to.

use super::{Remains, Sent, Try, check, check_waits};
use crate::generate::{lines, store};
use crate::lines::Act::{self, *};
use crate::lines::{APPLES, Deal, Handler, Letter, Other, Voice, Way};
use crate::market::{Market, Route, Shop, Visit, opening_state, value_written_by};
use fastrand::Rng;
use lanternfall_model::protocol::{ObjectView, Op};
use lanternfall_model::{Code, Items, Micros, Packed, SECOND, format_name};
use serde_json::{Value as Json, json};

const TELL: Act = Tell(Letter::Write(Other::Buyer));
const VIEW: Act = Sight { of: Other::Buyer, is_fresh: false };

/// Visits to the first shop, all at once and each by a buyer of its own. Visit `n` runs handler `n`.
struct History {
    market: Market,
    visits: Vec<Sent>,
    book: String,
    /// By shop.
    keys: [Vec<Json>; 2],
    state: Json,
    /// How many the shop has gained by the end, and how many of those came from the first buyer.
    apples: (u64, u64),
}

fn report(run: &str, trail: &str) -> String {
    format!("<{run} 0 {}:{trail}>", trail.len())
}

impl History {
    fn of(handlers: &[&[Act]]) -> History {
        let handlers = handlers.iter().map(|acts| Handler::new(lines(acts.to_vec()), Voice::Key)).collect();
        let shop =
            |index| Shop::new(|name, index| format_name!("{name}{index}"), index, [0; 3], [[0, 2, 0], [0; 3], [0; 3]]);
        let market = Market { handlers, shops: vec![shop(0), shop(1)], written: Some("stock"), ..Market::default() };
        History {
            market,
            visits: Vec::new(),
            book: String::new(),
            keys: Default::default(),
            state: opening_state(),
            apples: (0, 0),
        }
    }

    fn ask(mut self, route: Route, answer: Result<String, Code>) -> History {
        let tag = self.visits.len();
        let visit = Visit { shop: 0, handler: tag, buyer: 0, route, raises: "", bound_ms: 0, patience_ms: 0 };
        let tries = vec![Try { began: 0, ended: 1, answer: answer.map_err(|code| code.because("so")) }];
        self.visits.push(Sent { tag, visit, tries, place_in_line: None, has_slept_first: false });
        self
    }

    /// The next visit returns this trail, all of which stands.
    fn visit(self, trail: &str) -> History {
        let name = self.visits.len().to_string();
        self.ask(Route::Event, Ok(report(&name, trail))).note(0, &name, trail)
    }

    fn note(mut self, shop: usize, run: &str, trail: &str) -> History {
        self.keys[shop].push(json!({ "key": run, "value": trail }));
        self
    }

    fn posts(mut self, posts: &[&str]) -> History {
        self.book = posts.iter().map(|post| report(post, "")).collect();
        self
    }

    fn ends(mut self, field: &str, value: i64) -> History {
        self.state[field] = value.into();
        self
    }

    /// Each visit ends before the next begins.
    fn in_turn(mut self) -> History {
        for (visit, began) in self.visits.iter_mut().zip((0..).step_by(2)) {
            (visit.tries[0].began, visit.tries[0].ended) = (began, began + 1);
        }
        self
    }

    fn with_standing_offers(mut self) -> History {
        self.market.has_standing_offers = true;
        self
    }

    fn remains(&self) -> Remains {
        let mut remains = Remains { have_offers_lasted: true, ..Remains::default() };
        let shop = &self.market.shops[0];
        for (id, op) in self.market.creations("shop") {
            let Op::Create(made) = op else { unreachable!() };
            let state = match id {
                id if *id == shop.id => Packed::from_json(&self.state),
                id if *id == shop.book => Packed::from_json(&json!({ "lines": self.book })),
                _ => made.state,
            };
            let apples = |count| Items::of(Some((APPLES, count)).filter(|_| count > 0));
            let items = match id {
                id if *id == shop.id => made.items.plus(&apples(self.apples.0)),
                id if *id == shop.buyers[0] => made.items.minus(&apples(self.apples.1)),
                _ => made.items,
            };
            let (script, creator) = (None, id.clone());
            let view = ObjectView { id: id.clone(), script, creator, state, items, version: 1, age_ms: 0 };
            remains.objects.insert(id.clone(), view);
        }
        for (shop, keys) in self.market.shops.iter().zip(&self.keys) {
            remains.stores.insert(shop.id.clone(), Packed::from_json(&json!({ "trails": keys })));
        }
        remains
    }

    fn verdict(&self) -> Result<(), String> {
        check(&self.market, &self.visits, &self.remains()).map(drop)
    }
}

#[track_caller]
fn only_the_first_is_right(right: History, doctored: History, objection: &str) {
    assert_eq!(right.verdict(), Ok(()));
    let fault = doctored.verdict().expect_err("the doctored history passed");
    assert!(fault.contains(objection), "{fault}");
}

#[test]
fn an_update_is_not_lost_across_a_write() {
    let withdraw: &[Act] = &[Load(0, "stock"), TELL, store("stock", Some(0), -1)];
    let history =
        |second, left| History::of(&[withdraw, withdraw]).visit("0=6;1?0;1=2;2=5;").visit(second).ends("stock", left);
    only_the_first_is_right(history("0=5;1?0;1=3;2=4;", 4), history("0=6;1?0;1=3;2=5;", 5), "no order");
}

#[test]
fn a_mint_stands_once_and_no_rival_burns_it_in_the_middle() {
    let minted = |left| History { apples: (left, 0), ..History::of(&[&[Mint]]).visit("0=0;") };
    only_the_first_is_right(minted(1), minted(2), "ends as");
    only_the_first_is_right(minted(1), minted(0), "ends as");
    let burned = |own, rivals| {
        History::of(&[&[Mint, TELL, Burn], &[Burn]])
            .visit(&format!("0=0;1?0;1=2;2={own};"))
            .visit(&format!("0={rivals};"))
    };
    only_the_first_is_right(burned(1, 0), burned(0, 1), "no order");
    only_the_first_is_right(burned(1, 0), burned(1, 1), "no order");
}

#[test]
fn a_reply_runs_unless_it_is_cancelled_and_sees_what_its_send_has_done() {
    let reply: &[Act] = &[HearReply, Sight { of: Other::Book, is_fresh: false }];
    let asked = || History::of(&[&[Inquire], reply]).visit("0=0;");
    let heard = |version| asked().note(0, "0/0", &format!("0=5;1?0;1={version};"));
    only_the_first_is_right(heard(5), asked(), "ends as");
    only_the_first_is_right(heard(5), heard(4), "Sees");
    let cancelled = || History::of(&[&[Inquire, CancelReplies], reply]).visit("0=0;1=0;");
    only_the_first_is_right(cancelled(), cancelled().note(0, "0/0", "0=5;1?0;1=5;"), "Replies");
}

#[test]
fn a_standing_offer_covers_one_trade_until_it_is_withdrawn() {
    let (restock, bought): (&[Act], _) = (&[Trade(Deal::Restock, 0)], "0?1;0=1;");
    let placed = |handlers: [&[Act]; 2]| {
        History::of(&[&[PlaceOffer], handlers[0], handlers[1]]).with_standing_offers().visit("0=1;")
    };
    let with_apples = |count, history: History| History { apples: (count, count), ..history.in_turn() };
    let once = || placed([restock, restock]).visit(bought);
    only_the_first_is_right(with_apples(1, once()), with_apples(2, once().visit(bought)), "no order");

    let withdraw = |history: History| history.ask(Route::Withdrawal, Ok(String::new()));
    let too_late = withdraw(placed([restock, restock])).visit(bought);
    only_the_first_is_right(with_apples(1, withdraw(once())), with_apples(1, too_late), "withdrawn");

    let look: &[Act] = &[LookAtOffer(0)];
    let seen = |history: History, marks| history.visit(&format!("0={marks};")).in_turn();
    only_the_first_is_right(seen(placed([look, look]), 1), seen(placed([look, look]), 0), "no order");
    let withdrawn = || withdraw(placed([look, look]));
    only_the_first_is_right(seen(withdrawn(), 0), seen(withdrawn(), 1), "withdrawn");
}

#[test]
fn only_a_sleep_that_does_not_hold_lets_a_rival_in() {
    let history = |holds| {
        let sleeper = [Load(0, "stock"), Sleep { ms: 1, holds }, Load(0, "stock")];
        History::of(&[&sleeper, &[store("stock", None, 1)]]).visit("0=6;1?0;1=0;2=1;").visit("0=1;").ends("stock", 1)
    };
    only_the_first_is_right(history(false), history(true), "no order");
}

#[test]
fn an_assignment_after_a_sleep_does_not_overwrite_what_it_has_not_seen() {
    let history = |second_look: Act, seen| {
        let sleeper = [Load(0, "stock"), Sleep { ms: 1, holds: false }, second_look, store("stock", Some(0), 1)];
        let history = History::of(&[&sleeper, &[Load(0, "stock"), store("stock", None, 1)]]);
        history.visit(&format!("0=6;1?0;1=0;2={seen};3=7;")).visit("0=6;1=1;").ends("stock", 7)
    };
    only_the_first_is_right(history(Load(1, "stock"), 1), history(Load(1, "busy"), 0), "no order");
}

#[test]
fn a_handler_goes_on_after_its_destroy_past_a_lock_but_not_past_a_sleep() {
    let verdict = |wait: Act| {
        let history = History::of(&[&[Destroy, wait, Load(0, "stock")], &[Lock { holds: false }]]);
        let history = history.visit("0=0;1?0;1=0;2=6;").visit("0?0;0=0;");
        let (mut remains, shop) = (history.remains(), &history.market.shops[0].id);
        remains.objects.remove(shop);
        check(&history.market, &history.visits, &remains).map(drop)
    };
    assert_eq!(verdict(Lock { holds: false }), Ok(()));
    assert!(verdict(Sleep { ms: 1, holds: false }).is_err_and(|fault| fault.contains("Exists(true)")));
}

#[test]
fn only_a_lock_that_is_taken_lets_a_rival_in() {
    let history = |first: Act| {
        let locker = [Load(0, "stock"), Lock { holds: false }, Load(0, "stock")];
        let history = History::of(&[&locker, &[first, store("stock", None, 1)]]);
        history.visit("0=6;1?0;1=0;2=1;").visit("0?0;0=0;1=1;").ends("stock", 1)
    };
    only_the_first_is_right(history(Lock { holds: false }), history(Sleep { ms: 1, holds: false }), "no order");
}

#[test]
fn a_plain_write_does_not_come_between_a_check_and_its_record() {
    let written = value_written_by(1);
    let history = |left| {
        let history = History::of(&[&[Load(0, "stock"), TELL, store("stock", Some(0), -1)], &[]]);
        history.visit("0=6;1?0;1=2;2=5;").ask(Route::Write, Ok(String::new())).ends("stock", left)
    };
    only_the_first_is_right(history(written), history(5), "a shop ends as");
}

#[test]
fn an_older_view_or_time_does_not_overwrite_a_newer() {
    for (look, began) in [(VIEW, "0?0;"), (Now, "")] {
        let stamp = |value| [look.clone(), Tell(Letter::Agree), store("stock", None, value)];
        let trail = |seen, value| format!("{began}0={seen};1?0;1=0;2={value};");
        let history =
            |left| History::of(&[&stamp(1), &stamp(2)]).visit(&trail(7, 1)).visit(&trail(8, 2)).ends("stock", left);
        only_the_first_is_right(history(2), history(1), "a shop ends as");
    }
}

#[test]
fn a_view_has_what_a_rival_has_written() {
    let history = |seen: i64| {
        let history = History::of(&[&[store("busy", None, 1), TELL], &[Load(0, "busy"), VIEW]]);
        history.visit("0=1;1?0;1=9;").visit(&format!("0=1;1?0;1={seen};")).ends("busy", 1)
    };
    only_the_first_is_right(history(9), history(8), "Sees");
}

#[test]
fn a_view_after_a_last_write_has_that_write() {
    let history = |seen: i64| History::of(&[&[TELL, VIEW]]).visit(&format!("0?0;0=9;1?0;1={seen};"));
    only_the_first_is_right(history(9), history(8), "after it had seen or made 9");
}

#[test]
fn a_count_may_land_late_and_an_assignment_may_not() {
    let history = |count: Act| {
        let toll = [Now, TELL, count];
        History::of(&[&toll, &toll]).visit("0=7;1?0;1=2;2=2;").visit("0=8;1?0;1=3;2=1;").ends("sold", 2)
    };
    only_the_first_is_right(history(Tally("sold")), history(Add { place: "sold", across: None }), "no order");
}

#[test]
fn what_plain_code_has_checked_stays_held_until_its_late_count() {
    let history = |sold: i64| {
        let toll = [Now, Load(0, "busy"), TELL, Tally("sold")];
        let history = History::of(&[&toll, &[store("busy", None, 1), Load(0, "sold")]]);
        history.visit("0=7;1=0;2?0;2=2;3=1;").visit(&format!("0=1;1={sold};")).ends("sold", 1).ends("busy", 1)
    };
    only_the_first_is_right(history(1), history(0), "no order");
}

/// The first visit sets a timer, and the second cancels it and reads how often it has rung.
fn alarm(has_rung: bool, seen: i64) -> History {
    let history = History::of(&[
        &[SetTimer(0), store("busy", None, 1)],
        &[CancelTimer(0), Load(0, "busy"), Load(0, "sold")],
        &[Tally("sold")],
    ]);
    let history = history.visit("0=0;1=1;").visit(&format!("0=0;1=1;2={seen};")).ends("busy", 1);
    if has_rung { history.note(0, "0/0", "0=1;").ends("sold", 1) } else { history }
}

#[test]
fn a_timer_does_not_fire_after_it_was_cancelled() {
    assert_eq!(alarm(false, 0).verdict(), Ok(()));
    only_the_first_is_right(alarm(true, 1), alarm(true, 0), "no order");
}

#[test]
fn timers_fire_in_the_order_in_which_they_fall_due() {
    let set = || History::of(&[&[SetTimer(0), SetTimer(1)], &[Tally("sold")]]).visit("0=0;1=0;");
    let history = |first, second| set().note(0, "0/0", first).note(0, "0/1", second).ends("sold", 2);
    only_the_first_is_right(history("0=1;", "0=2;"), history("0=2;", "0=1;"), "no order");
    only_the_first_is_right(history("0=1;", "0=2;"), set().note(0, "0/0", "0=1;").ends("sold", 1), "a shop ends as");
}

#[test]
fn a_rivals_send_does_not_come_between_two_of_a_holders() {
    let history = |posts: &[&str]| {
        History::of(&[&[Post, TELL, Post], &[Post]]).visit("0=0;1?0;1=2;2=0;").visit("0=0;").posts(posts)
    };
    let right = || history(&["1+0", "0+0", "0+2"]);
    only_the_first_is_right(right(), history(&["0+0", "1+0", "0+2"]), "Sends");
    only_the_first_is_right(right(), history(&["1+0", "0+0"]), "was lost");
    only_the_first_is_right(right(), history(&["1+0", "0+0", "0+2", "0+2"]), "no turn that stands");
}

#[test]
fn a_call_follows_its_handlers_send() {
    let history =
        |had: i64| History::of(&[&[Post, Tell(Letter::Agree)]]).visit(&format!("0=0;1?0;1={had};")).posts(&["0+0"]);
    only_the_first_is_right(history(1), history(0), "and so passed");
}

#[test]
fn an_avatars_events_stand_in_the_order_of_sending() {
    let history = |posts: &[&str]| {
        let mut history = History::of(&[&[Post], &[Post]]).visit("0=0;").visit("0=0;").posts(posts);
        (history.visits[0].place_in_line, history.visits[1].place_in_line) = (Some((0, 0)), Some((0, 1)));
        history
    };
    only_the_first_is_right(history(&["0+0", "1+0"]), history(&["1+0", "0+0"]), "overtook it");
}

#[test]
fn a_callees_view_of_its_caller_is_held_like_a_read() {
    let history = |viewed: i64| {
        let caller = [Invoke { handler: 2, way: Way::Across, local: 0 }, Load(0, "stock")];
        let answer = report("0/0", &format!("0?0;0={viewed};"));
        let history = History::of(&[&caller, &[store("stock", None, 1)], &[LoadCallersView(0)]]);
        history.visit(&format!("0?0;0>{}:{answer}1=1;", answer.len())).visit("0=1;").ends("stock", 1)
    };
    only_the_first_is_right(history(1), history(6), "no order");
}

#[test]
fn a_call_back_whose_caller_gave_up_does_not_come_between_two_later_reads() {
    let history = |[first, second]: [i64; 2]| {
        let caller = [Invoke { handler: 1, way: Way::Back, local: 0 }, Load(0, "stock"), TELL, Load(0, "stock")];
        let history = History::of(&[&caller, &[store("stock", None, 1)]]);
        history
            .visit(&format!("0?0;0!9:timeout x1={first};2?0;2=2;3={second};"))
            .note(0, "0/0", "0=1;")
            .ends("stock", 1)
    };
    only_the_first_is_right(history([1, 1]), history([6, 1]), "no order");
    assert_eq!(history([6, 6]).verdict(), Ok(()));
}

#[test]
fn no_count_lands_late_behind_a_callee_that_is_no_leaf() {
    let history = |callee: &[Act], trail: &str| {
        let toll = [Now, Invoke { handler: 2, way: Way::Across, local: 0 }, Tally("sold")];
        let visit = |run: usize, now: i64, sold: i64| {
            let answer = report(&format!("{run}/1"), trail);
            format!("0={now};1?0;1>{}:{answer}2={sold};", answer.len())
        };
        History::of(&[&toll, &toll, callee]).visit(&visit(0, 7, 2)).visit(&visit(1, 8, 1)).ends("sold", 2)
    };
    let told = history(&[TELL], "0?0;0=2;").note(1, "0/1", "0?0;0=2;").note(1, "1/1", "0?0;0=2;");
    only_the_first_is_right(history(&[Now], "0=9;"), told, "no order");
}

#[test]
fn an_order_is_found_behind_many_writes_in_doubt() {
    let (written, mut handlers) = (value_written_by(0), vec![&[][..]; 24]);
    let (first, second) = ([Load(0, "stock"), Tally("sold")], [Load(0, "stock"), Tally("sold")]);
    handlers.extend([&first[..], &second[..]]);
    let history = |seen: i64| {
        let writes = (0..24).fold(History::of(&handlers), |it, _| it.ask(Route::Write, Err(Code::Timeout)));
        writes
            .visit(&format!("0={written};1=1;"))
            .visit(&format!("0={seen};1=2;"))
            .ends("sold", 2)
            .ends("stock", written)
    };
    only_the_first_is_right(history(written), history(6), "no order");
}

#[test]
fn a_view_of_oneself_reads_the_fields_again_and_no_key_of_a_store() {
    let history = |place: &'static str, value: i64| {
        let sleeper = [Load(0, place), Sleep { ms: 1, holds: false }, LoadOwnView(1, "busy"), store(place, Some(0), 1)];
        History::of(&[&sleeper, &[store(place, None, 1), store(place, None, value)]])
            .ask(Route::Event, Err(Code::Conflict))
            .note(0, "0", &format!("0={value};1?0;1=0;2?0;"))
            .visit(&format!("0=1;1={value};"))
    };
    only_the_first_is_right(history("scores.pot", 0), history("stock", 6), "no cause");
}

#[test]
fn a_conflict_needs_a_circle() {
    let history = |code| History::of(&[&[TELL]]).ask(Route::Event, Err(code));
    only_the_first_is_right(history(Code::Refused), history(Code::Conflict), "no cause");
}

#[test]
fn only_a_handler_that_cannot_pass_waits_for_a_rivals_failed_callee() {
    let verdict = |second: &[Act], trail: &str, took: Micros| {
        let holder = [store("stock", None, 1), Tell(Letter::Agree), Tally("tolls")];
        let mut history = History::of(&[&holder, second]).ask(Route::Event, Err(Code::Timeout)).visit(trail);
        (history.visits[1].visit.buyer, history.visits[1].tries[0].ended) = (1, took);
        check_waits(&history.market, &history.visits, &history.remains(), &|id| id == "book0", 10_000)
    };
    assert_eq!(verdict(&[Tally("sold")], "0=1;", 10_000), Ok(()));
    assert!(verdict(&[Tally("sold")], "0=1;", 2 * SECOND).is_err());
    assert_eq!(verdict(&[Load(0, "stock")], "0=1;", 2 * SECOND), Ok(()));
    assert_eq!(verdict(&[Now, Tally("sold")], "0=7;1=1;", 2 * SECOND), Ok(()));
}

#[test]
fn a_drawn_script_is_short_enough_to_deploy() {
    for seed in 0..2_000 {
        let source = Market::draw(&mut Rng::with_seed(seed), |name, _| name.into()).source();
        assert!(source.len() < 48 << 10, "seed {seed} gives {} bytes", source.len());
    }
}
