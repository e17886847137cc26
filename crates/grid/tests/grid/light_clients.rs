//! A client with too few requests to share packets.

use crate::ends::End::{Client, Node};
use crate::net::{Net, machine_of};
use lanternfall_grid::{Class, Settings};
use lanternfall_model::{MS, Micros, NodeId, SECOND};

const MACHINES: usize = 4;
const CLIENT: usize = MACHINES;

/// Forty requests a second, to these nodes in turn. Each is answered after 15 ms.
fn converse(net: &mut Net, nodes: &[NodeId], span: Micros) {
    for node in nodes.iter().cycle().take((span / (25 * MS)) as usize) {
        net.send(Client(CLIENT), &[Node(*node)], Class::Requests, 50);
        net.run(15 * MS, |_| {});
        net.send(Node(*node), &[Client(CLIENT)], Class::Requests, 50);
        net.run(10 * MS, |_| {});
    }
}

/// With one node of each machine.
fn settled_net(seed: u64) -> (Net, Vec<NodeId>) {
    let mut net = Net::new(seed, MACHINES, MACHINES, 1, Settings::default());
    let nodes = Vec::from_iter(net.nodes().step_by(2));
    converse(&mut net, &nodes, 8 * SECOND);
    net.ends.delays.clear();
    (net, nodes)
}

fn timeouts(net: &mut Net) -> u64 {
    (0..MACHINES).map(|it| net.switch(it).1.counters().timeouts).sum::<u64>() + net.uplink(CLIENT).1.counters().timeouts
}

#[test]
fn a_request_and_its_answer_take_little_more_than_a_packet_each() {
    let (mut net, nodes) = settled_net(1);
    let packets = |net: &mut Net| {
        let by_machines: u64 = (0..MACHINES).map(|it| net.switch(it).1.counters().packets_sent).sum();
        by_machines + net.uplink(CLIENT).1.counters().packets_sent
    };
    let before = packets(&mut net);
    converse(&mut net, &nodes, 20 * SECOND);
    let each = (packets(&mut net) - before) as f64 / 800.0;
    assert!(each < 2.3, "{each}");
    net.run(SECOND, |_| {});
    assert_eq!((timeouts(&mut net), net.ends.resets), (0, 0));
}

#[test]
fn favourites_are_left_once_they_are_not_used() {
    let (mut net, _) = settled_net(2);
    let client_links = |net: &mut Net| {
        (0..MACHINES).map(|it| net.switch(it).1.link_count()).sum::<usize>() - MACHINES * (MACHINES - 1)
    };
    assert_eq!(client_links(&mut net), MACHINES);
    net.run(30 * SECOND, |_| {});
    assert_eq!(client_links(&mut net), 2);
}

#[test]
fn any_paused_machine_delays_no_request_for_another() {
    for paused in 0..MACHINES {
        let (mut net, mut nodes) = settled_net(3);
        net.hosts[paused].is_paused = true;
        nodes.retain(|node| machine_of(*node) != paused);
        converse(&mut net, &nodes, 3 * SECOND);
        net.ends.assert_settled();
        assert!(net.ends.take_longest_delay() <= 5 * MS);
    }
}

#[test]
fn an_answer_that_is_cut_off_does_not_wait_for_the_rest_of_acknowledgements() {
    let (mut net, nodes) = settled_net(4);
    net.run(500 * MS, |_| {});
    net.send(Client(CLIENT), &[Node(nodes[0])], Class::Requests, 50);
    net.run(5 * MS, |_| {});
    net.cuts.insert((CLIENT, machine_of(nodes[0])));
    net.send(Node(nodes[0]), &[Client(CLIENT)], Class::Requests, 50);
    net.run(160 * MS, |_| {});
    net.ends.assert_settled();
    assert_eq!(net.ends.resets, 0);
}
