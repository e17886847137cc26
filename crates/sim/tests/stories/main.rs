//! Scripted histories that break a careless build, each with the one unlucky order of messages forced.

mod backup;
mod capacities;
mod claims;
mod early;
mod failover;
mod fuzz;
mod grid;
mod growth;
mod lines;
mod order;
mod overload;
mod quiet;
mod quotas;
mod remade;
mod replicas;
mod resends;
mod restore;
mod shares;
mod stores;
mod strangers;
mod takeover;
mod timers;
mod trades;
mod turns;
mod upgrades;
mod world;
