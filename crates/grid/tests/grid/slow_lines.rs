//! Lines that lose nothing, and take seconds over a large frame.

use crate::ends::End::{self, Client, Node};
use crate::net::Net;
use lanternfall_grid::{Class, Settings};
use lanternfall_model::{MS, SECOND};

#[test]
fn large_frames_cross_a_clients_slow_line_in_the_time_that_their_two_copies_need() {
    for (mbit_per_s, frames, bytes) in [(4, 1, 450_000), (2, 1, 450_000), (4, 8, 100_000), (1, 20, 10_000)] {
        // Some are the client's ways, and some are reached through those.
        for node in [1, 3, 5, 7] {
            for (from, to) in [(Node(node), Client(4)), (Client(4), Node(node))] {
                let mut net = Net::new(1, 4, 4, 1, Settings::default());
                net.slow_line = Some((4, mbit_per_s));
                net.send(Client(4), &[Node(node)], Class::Requests, 10);
                net.run(3 * SECOND, |_| {});
                let case = (mbit_per_s, frames, from, to);
                (0..frames).for_each(|_| net.send(from, &[to], Class::Requests, bytes));
                net.run(2 * (frames * bytes) as u64 * 8 / mbit_per_s + 300 * MS, |_| {});
                assert_eq!(net.ends.delays.len(), 1 + frames, "{case:?}: frames are missing");
                net.send(from, &[to], Class::Requests, 10);
                net.run(500 * MS, |_| {});
                assert_eq!(net.ends.delays.len(), 2 + frames, "{case:?}: the line is still full of repeats");
                assert_eq!(net.ends.resets, 0, "{case:?}");
            }
        }
    }
}

/// Whether these frames all cross the slow line, given a minute, with no reset to make their ends begin again.
fn all_cross(line: (usize, u64), (from, to): (End, End), class: Class, frames: usize, bytes: usize) -> bool {
    let mut net = Net::new(1, 4, 4, 1, Settings::default());
    net.slow_line = Some(line);
    net.send(Client(4), &[Node(1)], Class::Requests, 10);
    net.run(3 * SECOND, |_| {});
    (0..frames).for_each(|_| net.send(from, &[to], class, bytes));
    net.run(60 * SECOND, |_| {});
    net.ends.delays.len() == 1 + frames && net.ends.resets == 0
}

#[test]
fn an_answer_is_given_up_only_if_a_clients_line_is_too_slow_for_it() {
    let crosses = |bytes| all_cross((4, 1), (Node(1), Client(4)), Class::Requests, 1, bytes);
    assert!(crosses(100_000));
    assert!(!crosses(900_000), "the floor in docs/capacity.md has moved");
}

#[test]
fn a_rebuilds_chunks_are_given_up_only_if_a_machines_line_is_too_slow_for_them() {
    let cross = |chunks| all_cross((1, 3), (Node(1), Node(3)), Class::Bulk, chunks, 64 << 10);
    assert!(cross(1));
    assert!(!cross(16), "the floor in docs/capacity.md has moved");
}
