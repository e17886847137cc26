//! A deploy refuses an edit of a kept table that would fail after a payment, and accepts its neighbours that work.

use crate::rig::handler;
use lanternfall_script::lint;

const PAY: &str = "world.trade({ with = event.avatar, take = { coins = 5 } })";
const CALL: &str = "world.call('hall:quests', 'progress')";
const LOT: &str = "local lot = self.state.lots[event.args]";
const RAID: &str = "local raids = world.store('raids'); local raid = raids:get(event.args)";

/// The statements that are refused.
fn refused<'a>(statements: &[&'a str]) -> Vec<&'a str> {
    Vec::from_iter(lint("s", &handler(&statements.join("\n"))).iter().map(|it| statements[it.line as usize - 2]))
}

#[test]
fn an_edit_of_a_kept_row_is_refused_after_a_gap() {
    for edit in [
        "table.insert(raid.members, event.avatar)",
        "raid.last = event.avatar",
        "raid.members[event.avatar] = true",
        "table.remove(raid.members)",
        "table.clear(raid.members)",
    ] {
        for gap in ["world.sleep(1000)", "world.lock('raid')"] {
            assert_eq!(refused(&[RAID, PAY, gap, edit]), [edit]);
            assert_eq!(refused(&[RAID, CALL, gap, edit]), [edit]);
            assert_eq!(refused(&[RAID, "raids:set(event.args, raid)", gap, edit]), [edit]);
            assert!(refused(&[RAID, PAY, gap, "raid = raids:get(event.args)", edit]).is_empty(), "{edit}");
        }
        for wait in [CALL, "world.sleep(1000, { hold = true })"] {
            assert!(refused(&[RAID, PAY, wait, edit]).is_empty(), "{edit} after {wait}");
        }
    }
}

#[test]
fn an_edit_of_a_kept_table_of_the_state_is_refused_in_a_later_turn() {
    for edit in ["lot.buyer = event.avatar", "table.insert(lot.bids, 1)", "table.sort(lot.bids)"] {
        for end in [CALL, PAY, "world.read('hall:clock')", "world.sleep(1, { hold = true })"] {
            assert_eq!(refused(&[LOT, PAY, end, edit]), [edit], "{end}");
            for cure in ["lot = self.state.lots[event.args]", "print(#self.state.lots)"] {
                assert!(refused(&[LOT, PAY, end, cure, edit]).is_empty(), "{edit} after {cure}");
            }
            assert!(
                refused(&[LOT, "self.state.lots[event.args] = nil", PAY, end, edit]).is_empty(),
                "it was taken out"
            );
        }
        for pauses in [&[LOT, PAY][..], &[LOT, "world.read('hall:clock')", PAY], &[CALL, LOT, PAY]] {
            assert!(refused(&[pauses, &[edit]].concat()).is_empty(), "{edit} after {pauses:?}");
        }
    }
    let made = ["local lot = {}", "self.state.lot = lot", CALL, "lot.buyer = 1"];
    assert_eq!(refused(&made), ["lot.buyer = 1"]);
    assert!(refused(&[LOT, CALL, "pcall(function() lot.buyer = 1 end)"]).is_empty());
    assert_eq!(refused(&["pcall(function()", LOT, CALL, "lot.buyer = 1", "end)"]), ["lot.buyer = 1"]);
    let in_loop = ["for _, lot in self.state.lots do", PAY, "lot.is_paid = true", "end"];
    assert_eq!(refused(&in_loop), ["lot.is_paid = true"]);
    let branch = format!("function() lot.is_asked = true; {CALL} end,");
    assert!(refused(&[LOT, "world.all({", &branch, &branch, "})"]).is_empty());
}

/// Bug 11507.
#[test]
fn an_edit_passes_if_it_need_not_fail() {
    let (ask, pay_if) =
        (format!("if not lot then lot = {CALL} end"), |how| format!("if event.args == '{how}' then {PAY} end"));
    let drain = [
        "local jobs = self.state.jobs",
        "self.state.jobs = {}",
        "for _, job in jobs do",
        CALL,
        "job.done = true",
        "end",
    ];
    for statements in [
        &[LOT, &ask, "lot.buyer = 1"][..],
        &[LOT, &pay_if("coins"), &pay_if("gems"), "lot.buyer = 1"],
        &["for _, lot in self.state.lots do", "if lot.id == event.args then", PAY, "lot.buyer = 1", "end", "end"],
        &drain,
    ] {
        assert_eq!(refused(statements), [""; 0], "{statements:?}");
    }
}

#[test]
fn an_edit_of_a_deep_copy_passes() {
    let refusals = refused(&[
        "local lot = table.clone(self.state.lot)",
        "lot.bids = table.clone(lot.bids)",
        CALL,
        "lot.bids.ada = 1",
    ]);
    lanternfall_known_bug::known_bug(11507, "is refused", || assert!(refusals.is_empty(), "a copy's edit is refused"));
}
