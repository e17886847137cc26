//! What a session costs with the whole world's map: `cargo run --release -p lanternfall-client --example session_cost`.
//!
//! Stand-in owners answer after 20 ms of virtual time. Only the time spent inside the session is counted.

use lanternfall_client::session::Options;
use lanternfall_client::{Call, Session};
use lanternfall_model::protocol::{Op, Reply, ToClient, ToNode};
use lanternfall_model::{MS, Micros, NodeId, NodeInfo, Packed, SECOND, ShardMap, format_name, wire};
use std::collections::VecDeque;
use std::time::{Duration, Instant};

const NODES: NodeId = 2_000;
const ROUND_TRIP: Micros = 20 * MS;
const TICK: Micros = 2 * MS;
const SECONDS: u64 = 120;

#[derive(Default)]
struct Sent {
    locates: u64,
    reports: u64,
    bytes: u64,
}

fn answer(mut frame: &[u8], clock_ms: u64, sent: &mut Sent) -> Vec<u8> {
    let mut reply = Vec::new();
    sent.bytes += frame.len() as u64;
    while !frame.is_empty() {
        match wire::take(&mut frame).expect("a session's frame is valid") {
            ToNode::Locate { shard } => {
                sent.locates += 1;
                wire::put(&mut reply, &ToClient::Owner { shard, reign: 1, clock_ms, map_version: 1 });
            }
            ToNode::Batch(batch) if batch.requests.is_empty() => sent.reports += 1,
            ToNode::Batch(batch) => {
                let answers = batch.requests.iter().map(|request| (request.seq, Ok(Reply::Version(1)))).collect();
                wire::put(&mut reply, &ToClient::Answers { shard: batch.shard, reign: 1, clock_ms, answers });
            }
            _ => {}
        }
    }
    reply
}

fn measure(per_second: u64) {
    let text = String::new;
    let node = |id| NodeInfo { id, address: text(), http: text(), machine: text(), zone: text(), cell: 0 };
    let map = ShardMap::founding((1..=NODES).map(node).collect(), 4);
    let mut session = Session::new(u64::MAX, map.into(), Options::default());
    let mut replies = VecDeque::<(Micros, NodeId, Vec<u8>)>::new();
    let (mut sent, mut inside, mut submitted, mut answered) = (Sent::default(), Duration::ZERO, 0, 0);
    for now in (TICK..=SECONDS * SECOND).step_by(TICK as usize) {
        let op = Op::Event { name: "touch".into(), args: Packed::NIL, avatar: None, offer: None };
        let call = |number| (number, Call::new(format_name!("w{}:door", number % 1_000_003), op.clone()));
        let calls: Vec<_> = (submitted..per_second * now / SECOND).map(call).collect();
        submitted += calls.len() as u64;
        let (mut frames, mut bytes) = (Vec::new(), Vec::new());

        let began = Instant::now();
        while let Some((_, from, frame)) = replies.pop_front_if(|reply| reply.0 <= now) {
            session.handle_frame(now, from, &frame).expect("the reply is valid");
        }
        calls.into_iter().for_each(|(tag, call)| session.submit(now, tag, call));
        session.step(now);
        session.drain_frames(|to, frame| {
            frames.push((to, bytes.len()..bytes.len() + frame.len()));
            bytes.extend_from_slice(frame);
        });
        answered += std::iter::from_fn(|| session.poll_event()).count() as u64;
        inside += began.elapsed();

        replies
            .extend(frames.into_iter().map(|(to, at)| (now + ROUND_TRIP, to, answer(&bytes[at], now / MS, &mut sent))));
    }
    let Sent { locates, reports, bytes } = sent;
    let (ns, bytes) = (inside.as_nanos() as u64 / answered, bytes / answered);
    println!("{per_second}/s: {answered} events, {ns} ns and {bytes} bytes each, {locates} locates, {reports} reports");
}

fn main() {
    [100, 10_000, 100_000].into_iter().for_each(measure);
}
