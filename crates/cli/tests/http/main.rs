//! The HTTP API and the client library, used as their users do, on real node processes.

#[path = "../cluster/mod.rs"]
mod cluster;

mod avatars;
mod backup;
mod builds;
mod bulk;
mod commands;
mod crashes;
mod creators;
mod crowding;
mod cut_off;
mod deploy_keys;
mod deploys;
mod descriptors;
mod diagnosis;
mod doubts;
mod failed;
mod faithful;
mod frames;
mod goods;
mod input;
mod inventories;
mod keys;
mod library;
mod messages;
mod metrics;
mod objects;
mod openapi;
mod presence;
mod privacy;
mod regions;
mod restores;
mod revoked;
mod role_sweep;
mod role_table;
mod roles;
mod scripts;
mod stores;
mod tokens;
mod turns;
mod uploads;
mod values;
mod watching;
mod world;
