//! Lanes that open one market after another, and send waves of rivals to its generated handlers.

use super::Lane;
use crate::cast::MARKET;
use anyhow::{Result, ensure};
use fastrand::Rng;
use futures_util::future::join_all;
use lanternfall_model::{Name, format_name};
use lanternfall_serial::{Market, Visit};
use std::time::Duration;
use tokio::time::sleep;

/// They are deployed before the first fault.
const SCRIPTS: usize = 24;
/// A deploy cannot show that `world.all` is safe in about one script of 80, so that one is drawn anew.
const DRAWS: usize = 3;
const WAVES: usize = 6;
const RIVALS: usize = 7;
/// The seed of the market that counts pearls on both sides of a trade.
pub const RECOUNTS: u32 = 0;

/// A market and its visits. Its ids say how to draw both again, so the record need not hold them.
pub struct Round {
    pub market: Market,
    /// By tag.
    pub visits: Vec<Visit>,
}

impl Round {
    pub fn draw(seed: u32, number: u64, run: &str) -> Round {
        let name = |part: &str, index| format_name!("{MARKET}.{seed}-{number}-{part}{index}.{run}");
        let market = match seed {
            RECOUNTS => Market::of_recounts(name),
            _ => Market::draw(&mut Rng::with_seed(seed.into()), name),
        };
        let (mut rng, mut visits) = (Rng::with_seed(number), Vec::<Visit>::new());
        for tag in 0..WAVES * RIVALS {
            // A keyed request that is refused is sent again, so no script may only pretend that.
            visits.push(market.draw_visit(&mut rng, visits.last().copied().filter(|_| tag % RIVALS > 0)).sincere());
        }
        if seed == RECOUNTS {
            visits.iter_mut().for_each(|visit| (visit.shop, visit.buyer) = (0, 0));
        }
        Round { market, visits }
    }

    /// What `draw` was given, if this is the id of a market's object.
    pub fn named_by(id: &str) -> Option<(u32, u64, &str)> {
        let (numbers, run) = id.strip_prefix(MARKET)?.strip_prefix('.')?.split_once('.')?;
        let mut numbers = numbers.split('-');
        Some((numbers.next()?.parse().ok()?, numbers.next()?.parse().ok()?, run))
    }

    pub fn is_shop(id: &str) -> bool {
        Round::named_by(id).is_some() && id.contains("-shop")
    }
}

fn script_name(seed: u32) -> Name {
    super::script_name(&format!("{MARKET}-{seed}"))
}

pub async fn start(lane: &mut Lane) -> Result<()> {
    let client = lane.driver.clients[0].with_timeout(Duration::from_secs(60));
    let deploy = |seed: &u32| client.deploy(&script_name(*seed), &Round::draw(*seed, 0, "").market.source());
    deploy(&RECOUNTS).await?;
    let mut seeds = Vec::new();
    for _ in 0..DRAWS {
        let drawn = Vec::from_iter((seeds.len()..SCRIPTS).map(|_| lane.rng.u32(RECOUNTS + 1..)));
        for (seed, outcome) in drawn.iter().zip(join_all(drawn.iter().map(deploy)).await) {
            if !outcome.as_ref().is_err_and(|error| error.message.contains("another branch of world.all")) {
                outcome?;
                seeds.push(*seed);
            }
        }
    }
    ensure!(seeds.len() == SCRIPTS, "a deploy has refused too many of the markets' scripts");
    for seeds in [seeds.clone(), seeds, vec![RECOUNTS]] {
        lane.spawn(|lane| trade_on(lane, seeds));
    }
    Ok(())
}

async fn trade_on(mut lane: Lane, seeds: Vec<u32>) {
    lane.pace = lane.pace.max(Duration::from_millis(20)) * 2;
    while lane.next().await {
        let seed = lane.pick(&seeds);
        let Round { market, visits } = Round::draw(seed, lane.driver.token(), &lane.driver.run);
        let make = |(id, op)| {
            let mut lane = lane.fork();
            async move { lane.make(id, |_| op).await }
        };
        if join_all(market.creations(&script_name(seed)).into_iter().map(make)).await.iter().any(Result::is_err) {
            continue;
        }
        for wave in Vec::from_iter(visits.into_iter().enumerate()).chunks(RIVALS) {
            let visit = |&(tag, visit): &(usize, Visit)| {
                let (mut lane, market) = (lane.fork(), &market);
                async move {
                    sleep(Duration::from_micros(lane.rng.u64(..12_000))).await;
                    lane.perform(market.entrance(&visit), |_| market.event(&visit, tag)).await
                }
            };
            join_all(wave.iter().map(visit).collect::<Vec<_>>()).await;
            if !lane.next().await {
                return;
            }
        }
    }
}
