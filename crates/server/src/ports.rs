//! Runs of loopback ports, for clusters that share a machine.

use crate::net::bind;
use anyhow::{Context, Result};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::{io, net::Ipv4Addr, ops::Range};

/// Below the ports that the kernel gives to outgoing connections, which could take a stopped node's.
const FREE_PORTS: Range<u16> = 20_000..32_000;
const BLOCK: u16 = 16;

/// While this lasts, no other cluster picks these ports, even before the nodes listen or while one is down.
pub struct Ports {
    pub first: u16,
    _reservation: Vec<UnixDatagram>,
}

impl Ports {
    /// These very ports. A neighbour may have reserved a block that they reach into.
    pub fn take(first: u16, count: u16) -> Result<Ports> {
        check(first, count)?;
        Ok(Ports { first, _reservation: reserve(first, count).unwrap_or_default() })
    }

    /// Ports that are free and that no one has reserved: those from `liked`, if they are.
    pub fn pick(count: u16, liked: Option<u16>) -> Result<Ports> {
        // Each search starts somewhere else, so that a stopped cluster is likely to find its ports again.
        let starts = FREE_PORTS.step_by(BLOCK.into());
        let skipped = getrandom::u32()? as usize % starts.len();
        let claim = |first| {
            let _reservation = reserve(first, count).ok()?;
            check(first, count).ok().map(|()| Ports { first, _reservation })
        };
        let picked = liked.into_iter().chain(starts.clone().skip(skipped)).chain(starts).find_map(claim);
        picked.with_context(|| format!("there are no {count} free ports in a row"))
    }
}

/// It does not listen, or a child that another thread is starting could keep the port for a moment.
fn check(first: u16, count: u16) -> Result<()> {
    for port in first..=first.checked_add(count - 1).context("the last port is 65535")? {
        bind((Ipv4Addr::LOCALHOST, port).into()).with_context(|| format!("port {port} is not free"))?;
    }
    Ok(())
}

fn reserve(first: u16, count: u16) -> io::Result<Vec<UnixDatagram>> {
    let blocks = first / BLOCK..=first.saturating_add(count - 1) / BLOCK;
    let name = |block| SocketAddr::from_abstract_name(format!("lanternfall-ports-{block}"));
    blocks.map(|block| UnixDatagram::bind_addr(&name(block)?)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn liked_ports_are_kept_only_while_they_are_free() {
        let held = Ports::pick(2 * BLOCK, None).unwrap();
        assert_ne!(Ports::pick(1, Some(held.first)).unwrap().first, held.first);

        // No search reaches these, so no other cluster picks them meanwhile.
        let beyond = (FREE_PORTS.end..FREE_PORTS.end + 32 * BLOCK).step_by(BLOCK.into());
        assert!(beyond.into_iter().any(|liked| Ports::pick(1, Some(liked)).unwrap().first == liked));

        let other = crate::listen((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
        let taken = other.local_addr().unwrap().port();
        assert_ne!(Ports::pick(1, Some(taken)).unwrap().first, taken);
    }
}
