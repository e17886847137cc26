//! Crowds at guilds, whose handlers use other objects up to three calls deep. With no other work, a seed takes a moment.

use crate::world::{seeds, world_of};
use fastrand::Rng;
use lanternfall_client::Call;
use lanternfall_model::{MS, Principal, SECOND, format_name};
use lanternfall_serial::Guild;
use lanternfall_sim::Setup;
use lanternfall_sim::cluster::Crash;

/// Gives the hall's writes and calls `hold = false`.
const LETTING_GO: &str = "
local function write(id, change) return world.write(id, change, { hold = false }) end
local function call(id, name, args, options)
    return world.call(id, name, args, { hold = false, timeout_ms = options and options.timeout_ms })
end
";

/// Returns how many pairs of handlers the checker has ordered. In every other seed, owners crash among the visits.
fn visit(seed: u64, edit_hall: fn(&str) -> String) -> Result<usize, String> {
    let rng = &mut Rng::with_seed(seed);
    let guild = Guild::draw(rng, 40, |number| format_name!("g{number}-{seed}:guild"));
    let mut cluster = world_of(Setup { seed, ..Setup::new(5, 1) });
    let [(hall, source), members, vaults] = guild.sources();
    for (name, source) in [(hall, edit_hall(&source)), members, vaults] {
        cluster.deploy(name, &source).unwrap();
    }
    for (id, creation) in guild.creations() {
        cluster.call(id, creation).unwrap();
    }
    let clients = [(); 6].map(|()| cluster.add_client(Principal::operator(), rng.bool()));
    let delay = MS << rng.u8(..5);
    (cluster.network.delay, cluster.network.jitter) = (delay, delay);
    let (has_crashes, mut requests) = (seed % 2 == 1, Vec::new());
    for run in 0..guild.visits.len() {
        let call = Call::new(guild.hall().clone(), guild.event(run)).timeout_ms(60_000);
        requests.push(cluster.submit(clients[rng.usize(..clients.len())], call));
        cluster.run_for(rng.u64(..16 * delay) >> rng.u8(..6));
        if has_crashes && rng.u8(..16) == 0 {
            let victim = if rng.bool() { guild.hall() } else { &guild.ids[rng.usize(..guild.ids.len())] };
            let node = cluster.map().shard_of(victim).members[0];
            cluster.crash(node, Crash::PowerLoss);
            cluster.start(node);
            cluster.run_for(rng.u64(..SECOND));
        }
    }
    let answer = |request| cluster.wait_for_result(request).map(|seen| seen.as_str().unwrap().to_owned());
    let answers = Vec::from_iter(requests.into_iter().map(answer));
    if !has_crashes {
        guild.check_calm(&answers)?;
    }
    // Letters that have timed out may still be on their way.
    cluster.run_for(10 * SECOND);
    guild.check(&answers, &Vec::from_iter(guild.ids.iter().map(|id| cluster.get(id).unwrap())))
}

#[test]
fn handlers_use_other_objects_one_at_a_time() {
    let verdicts = Vec::from_iter(seeds(24).map(|seed| (seed, visit(seed, str::to_owned))));
    let faults = verdicts.iter().filter_map(|(seed, it)| Some(format!("seed {seed}: {}", it.as_ref().err()?)));
    let faults = Vec::from_iter(faults);
    assert!(faults.is_empty(), "{} seeds fail\n{}", faults.len(), faults.join("\n"));
    assert!(verdicts.iter().flat_map(|it| &it.1).sum::<usize>() > 100 * verdicts.len(), "too few handlers clash");
}

#[test]
fn the_check_finds_a_hall_that_lets_go() {
    let let_go =
        |source: &str| LETTING_GO.to_owned() + &source.replace("world.call", "call").replace("world.write", "write");
    let faults = Vec::from_iter(seeds(8).filter_map(|seed| visit(seed, let_go).err()));
    println!("{} of {} seeds fail", faults.len(), seeds(8).count());
    assert!(faults.iter().all(|fault| fault.starts_with("no order")), "{faults:?}");
    assert!(faults.len() >= seeds(8).count() / 2);
}
