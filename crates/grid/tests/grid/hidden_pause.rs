//! A machine is frozen with its clock, while one of its links carries nothing.

use crate::ends::End::Node;
use crate::net::{Net, machine_of};
use lanternfall_grid::{Class, Settings};
use lanternfall_known_bug::known_bug;
use lanternfall_model::{MS, SECOND};

/// The net checks each frame's `sent_after` as it arrives.
fn send_long_after_a_pause(is_hidden: bool) {
    let mut net = Net::new(1, 4, 4, 0, Settings::default());
    net.delay = 7 * MS;
    net.send(Node(3), &[Node(1)], Class::Requests, 10);
    net.run(SECOND, |_| {});
    net.pause_for(machine_of(3), 350 * MS, is_hidden);
    net.run(2 * SECOND, |_| {});
    net.send(Node(1), &[Node(3)], Class::Requests, 10);
    net.run(SECOND, |_| {});
    assert_eq!(net.ends.delays.len(), 2);
}

#[test]
fn a_frame_on_a_link_that_was_idle_through_a_pause_seems_no_younger_than_it_is() {
    send_long_after_a_pause(false);
    known_bug(34, "seems younger than it is", || send_long_after_a_pause(true));
}
