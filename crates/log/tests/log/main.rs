//! The log under a seeded simulator of its own, with a state machine that is only a hash of its entries.

mod aimed;
mod disks;
mod five;
mod guards;
mod loading;
mod members;
mod outdated;
mod owners;
mod patience;
mod pieces;
mod random;
mod rounds;
mod sick;
mod sim;
mod sites;
mod twins;
mod two_disks;
mod worlds;
