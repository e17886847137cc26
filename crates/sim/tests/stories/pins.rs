//! One open request pins no other outcomes of its session, whether that is a client's or a creator's letters'.

use crate::world::{World, world_of};
use lanternfall_client::Call;
use lanternfall_model::limits::Capacities;
use lanternfall_model::{MS, Name, SECOND};
use lanternfall_sim::cluster::{Address, Crash, Fate, RequestId, event_op};
use lanternfall_sim::{Cluster, Setup};
use lanternfall_world::PeerMessage;
use serde_json::{Value as Json, json};
use std::{cell::RefCell, rc::Rc};

const BOARD: &str = "return {
    nap = function(self) self.state.naps += 1; world.sleep(30000); return self.state.naps end,
    show = function(self) self.state.n += 1; return string.rep('x', 1000) end,
    relay = function(_, event) return world.call(event.args.to, event.args.name, nil, { timeout_ms = 40000 }) end,
}";

/// A board that is asked directly, or by a script on another node.
struct Hall {
    cluster: Cluster,
    board: Name,
    sleeper: String,
    relay: Option<Name>,
}

impl Hall {
    fn new(capacities: Capacities, is_relayed: bool) -> Hall {
        let mut cluster = world_of(Setup { capacities, ..Setup::new(5, 1) });
        cluster.deploy("board", BOARD).unwrap();
        let (relay, board) = (cluster.id_on(1, "relay"), cluster.id_on(3, "board"));
        let sleeper = format!("{board}:sleeper");
        for id in [&*relay, &format!("{relay}:nap"), &board, &sleeper] {
            cluster.create(id, Some("board"), json!({ "n": 0, "naps": 0 }), &[]).unwrap();
        }
        Hall { cluster, board, sleeper, relay: is_relayed.then_some(relay) }
    }

    fn begin(&mut self, name: &str, timeout_ms: u32) -> RequestId {
        let (to, suffix) = if name == "nap" { (&*self.sleeper, ":nap") } else { (&*self.board, "") };
        let call = match &self.relay {
            Some(relay) => {
                Call::new(format!("{relay}{suffix}"), event_op("relay", json!({ "to": to, "name": name }), None, None))
            }
            None => Call::new(to, event_op(name, Json::Null, None, None)),
        };
        self.cluster.submit(0, call.timeout_ms(timeout_ms))
    }

    fn show(&mut self, times: usize) {
        for _ in 0..times {
            let request = self.begin("show", 2_000);
            self.cluster.wait(request).expect("the board answers");
            self.cluster.run_for(10 * MS);
        }
    }
}

#[test]
fn a_slow_request_holds_up_no_later_ones_however_much_they_return() {
    let few = Capacities { unheard_requests: 30, ..Capacities::default() };
    let small = Capacities { unheard_bytes: 30_000, ..Capacities::default() };
    for (capacities, is_relayed) in [(few, false), (small, false), (small, true)] {
        let mut hall = Hall::new(capacities, is_relayed);
        let nap = hall.begin("nap", 50_000);
        hall.show(100);
        for node in [3, 1] {
            hall.cluster.crash(node, Crash::PowerLoss);
            hall.show(50);
            hall.cluster.start(node);
            hall.cluster.run_for(3 * SECOND);
            hall.show(50);
        }
        assert_eq!(hall.cluster.wait_for_result(nap), Ok(json!(1)));
        assert_eq!(hall.cluster.field(&hall.board, "n"), 300);
    }
}

#[test]
fn late_copies_of_letters_whose_outcomes_were_freed_do_not_apply_again() {
    let mut hall = Hall::new(Capacities { unheard_bytes: 30_000, ..Capacities::default() }, true);
    hall.begin("nap", 50_000);
    let copies = Rc::new(RefCell::new(Vec::new()));
    let kept = copies.clone();
    hall.cluster.intercept(move |packet| {
        if matches!(packet.peer_message(), Some(PeerMessage::Letters(_))) {
            kept.borrow_mut().push(packet.clone());
        }
        Fate::Pass
    });
    hall.show(100);
    hall.cluster.stop_intercepting();
    for _ in 0..2 {
        copies.borrow().iter().for_each(|copy| hall.cluster.deliver(copy.clone()));
        hall.cluster.run_for(SECOND);
        assert_eq!(hall.cluster.field(&hall.board, "n"), 100);
        hall.cluster.fail_over(&hall.board);
        assert!(hall.cluster.poll_until(10 * SECOND, |cluster| cluster.owner_of(&hall.board) == Some(3)));
    }
}

#[test]
fn a_late_copy_of_a_clients_last_request_does_not_apply_again_once_its_outcome_is_freed() {
    let mut hall = Hall::new(Capacities { unheard_requests: 30, ..Capacities::default() }, false);
    hall.begin("nap", 50_000);
    hall.cluster.run_for(100 * MS);
    let copies = Rc::new(RefCell::new(Vec::new()));
    let kept = copies.clone();
    hall.cluster.intercept(move |packet| {
        if packet.from == Address::Client(0) {
            kept.borrow_mut().push(packet.clone());
        }
        Fate::Pass
    });
    hall.show(3);
    hall.cluster.stop_intercepting();
    hall.cluster.run_for(SECOND);
    copies.borrow().iter().for_each(|copy| hall.cluster.deliver(copy.clone()));
    hall.cluster.run_for(SECOND);
    assert_eq!(hall.cluster.field(&hall.board, "n"), 3);
}
