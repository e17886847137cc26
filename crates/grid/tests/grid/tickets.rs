//! The numbers that channels and forwarded routes keep for their links.

use crate::ends::End::{Client, Node};
use crate::net::{NODES_PER_MACHINE, Net, map_of};
use lanternfall_grid::{Class, Counters, Settings};
use lanternfall_model::{MS, NodeId, SECOND};

const MACHINES: usize = 9;
const CLIENT: usize = MACHINES;

fn node_on(machine: usize) -> NodeId {
    (machine * NODES_PER_MACHINE + 1) as NodeId
}

/// A small frame each way between the client and some machine, and one from that machine to the middle one.
fn chat(net: &mut Net) {
    let node = Node(node_on(net.random.usize(..MACHINES)));
    net.send(Client(CLIENT), &[node], Class::Requests, 20);
    net.send(node, &[Client(CLIENT)], Class::Requests, 20);
    net.send(node, &[Node(node_on(4) + 1)], Class::Requests, 20);
}

fn total(net: &mut Net, count: fn(Counters) -> u64) -> u64 {
    (0..MACHINES).map(|machine| count(net.switch(machine).1.counters())).sum()
}

fn settled_net(seed: u64) -> Net {
    let mut net = Net::new(seed, MACHINES, 3, 1, Settings { favourites_max: 0, ..Settings::default() });
    net.run(3 * SECOND, chat);
    net
}

#[test]
fn small_frames_keep_their_routes_while_large_ones_use_up_a_links_numbers() {
    let mut net = settled_net(1);
    // A short head cannot hold this size, so each hop gives every such bundle a new number, of which a link has 4,096.
    net.run(900 * MS, |net| {
        net.send(Node(node_on(0)), &[Node(node_on(4))], Class::Requests, 1 << 16);
        chat(net);
    });
    net.run(50 * MS, |_| {});
    net.ends.assert_settled();
    assert_eq!((net.ends.resets, total(&mut net, |it| it.timeouts + it.bundles_dropped)), (0, 0));
}

#[test]
fn routes_follow_a_new_shape_before_the_old_links_close() {
    let mut net = settled_net(2);
    let forwarded = |net: &mut Net| {
        let before = total(net, |it| it.bundles_forwarded);
        net.run(200 * MS, |net| net.send(Node(node_on(0)), &[Node(node_on(4))], Class::Requests, 20));
        net.run(20 * MS, |_| {});
        total(net, |it| it.bundles_forwarded) - before
    };
    let reshape = |net: &mut Net, row_length, version| {
        let map = map_of(MACHINES, row_length, version);
        for machine in 0..MACHINES {
            let (now, switch) = net.switch(machine);
            switch.set_map(now, map.clone());
        }
        net.run(SECOND, |_| {});
    };
    reshape(&mut net, MACHINES, 2);
    assert_eq!(forwarded(&mut net), 0);
    // No link opens or closes for this shape yet, so only the map can tell the channel to leave its direct link.
    reshape(&mut net, 3, 3);
    assert!(forwarded(&mut net) > 100);
    net.ends.assert_settled();
}
