//! A machine is frozen with its clock, while one of its links carries nothing.

use crate::ends::End::Node;
use crate::net::{Net, machine_of};
use lanternfall_grid::{Class, Settings};
use lanternfall_model::{MS, Micros, SECOND};

/// The net checks each frame's `sent_after` as it arrives. If `is_busy`, another link of that machine is in use.
fn send_long_after_a_pause(pause: Micros, is_hidden: bool, is_busy: bool) {
    let mut net = Net::new(1, 4, 4, 0, Settings::default());
    net.delay = 7 * MS;
    net.send(Node(3), &[Node(1)], Class::Requests, 10);
    net.run(SECOND, |_| {});
    let use_other_link = |net: &mut Net| {
        if is_busy {
            net.send(Node(7), &[Node(3)], Class::Requests, 10);
        }
        net.run(200 * MS, |_| {});
    };
    use_other_link(&mut net);
    net.pause_for(machine_of(3), pause, is_hidden);
    net.run(pause + MS, |_| {});
    use_other_link(&mut net);
    net.run(1_400 * MS, |_| {});
    net.send(Node(1), &[Node(3)], Class::Requests, 10);
    net.run(SECOND, |_| {});
    assert_eq!(net.ends.delays.len(), 2 + 2 * usize::from(is_busy));
}

#[test]
fn a_frame_on_a_link_that_was_idle_through_a_pause_seems_no_younger_than_it_is() {
    send_long_after_a_pause(350 * MS, false, false);
    send_long_after_a_pause(350 * MS, true, false);
}

/// The allowance for drift takes up most of such a pause, and what is left can pass for a quick journey.
#[test]
fn nor_does_it_after_a_pause_that_only_another_link_shows() {
    (80..=140).step_by(2).for_each(|pause_ms| send_long_after_a_pause(pause_ms * MS, true, true));
}
