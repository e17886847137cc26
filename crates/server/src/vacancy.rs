//! A founder's empty folder says nothing of which node it is for. So before the founder takes its place, it asks at its own
//! address, and asks some other machines for their map. Silence proves nothing, and switches have a guard of their own for that case.

use crate::membership::check_ids;
use anyhow::{Result, ensure};
use futures_util::future::join_all;
use lanternfall_client::transport::{Dialer, Hello, NODE_FRAME_BYTES, Welcome};
use lanternfall_client::transport::{decode_opening, encode_opening, put_frame, take_frame};
use lanternfall_model::{Error, ShardMap};
use std::{collections::BTreeSet, time::Duration};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const MACHINES_ASKED: usize = 3;
const ANSWER_TIME: Duration = Duration::from_secs(1);

/// `runs_switch` says that the node is about to run the switch itself, so that no one else may answer at its address.
pub fn check(switch: &crate::switch::Config, runs_switch: bool, founding: &ShardMap) -> Result<()> {
    let authority = switch.tls.then(|| switch.credentials.authority()).transpose()?;
    let (dialer, own) = (Dialer::new(authority.as_deref())?, &switch.address);
    let hello =
        Hello::Client { token: switch.credentials.tokens().joiners(), nonce: getrandom::u64()?, wants_map: true };
    let ask = async |address: &String| {
        let answer = greet(&dialer, switch.via.get(address).unwrap_or(address), &hello);
        tokio::time::timeout(ANSWER_TIME, answer).await.ok().flatten()
    };
    let others = BTreeSet::from_iter(founding.nodes.iter().map(|node| &node.address).filter(|it| *it != own));
    let others = others.range::<&String, _>(own..).chain(others.range::<&String, _>(..own)).take(MACHINES_ASKED);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let is_taken = async { runs_switch && ask(own).await.is_some() };
    let (is_taken, answers) = runtime.block_on(async { tokio::join!(is_taken, join_all(others.copied().map(ask))) });
    // A lookup of a name cannot be cancelled.
    runtime.shutdown_background();
    ensure!(
        !is_taken,
        "this folder is empty, and another process answers at the node's address, {own}. Check --id, or use --host"
    );
    answers.into_iter().try_for_each(|answer| match answer {
        Some(Ok(Welcome::Client { map: Some(map), world: Some(_), .. })) => check_ids(&founding.nodes, &map),
        _ => Ok(()),
    })
}

/// What a switch says at that address, if one does.
async fn greet(dialer: &Dialer, address: &str, hello: &Hello) -> Option<Result<Welcome, Error>> {
    let (mut stream, mut bytes) = (dialer.dial(address).await.ok()?, Vec::new());
    put_frame(&mut bytes, &encode_opening(hello));
    stream.write_all(&bytes).await.ok()?;
    stream.flush().await.ok()?;
    bytes.clear();
    loop {
        if let Some(frame) = take_frame(&mut &bytes[..], NODE_FRAME_BYTES).ok()? {
            return decode_opening(frame).ok();
        }
        stream.read_buf(&mut bytes).await.ok().filter(|count| *count > 0)?;
    }
}
