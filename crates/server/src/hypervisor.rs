//! What only a guest's hypervisor knows: that the guest was loaded from a snapshot of its memory, or that its clock was disturbed.
//!
//! Linux maps the hypervisor's counts of both from its [VMClock] device. The core reads them after a turn's input, and before it
//! acts on that input. A guest that was loaded has forgotten what it has said since the snapshot, so the node starts again, as on
//! any old disk. Without the device, the log's guard on pauses is the only defence (journal/bugs/1016-guest-set-back-with-its-memory.md).
//!
//! [VMClock]: https://uapi-group.org/specifications/specs/vmclock/

use std::fs::File;
use std::io::{self, Read};
use std::os::fd::AsRawFd;
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{env, ptr};

const DEVICE: &str = "/dev/vmclock0";
/// Names another path for the device.
const DEVICE_VARIABLE: &str = "LANTERNFALL_VMCLOCK";
const MAGIC: &[u8] = b"VCLK";
/// Places in the page, in words of eight bytes.
const DISRUPTION_MARKER: usize = 2;
const FLAGS: usize = 3;
const GENERATION: usize = 13;
const HAS_GENERATION: u64 = 1 << 8;

const WORDS: usize = GENERATION + 1;

pub struct Hypervisor {
    page: &'static [AtomicU64],
    /// As of the start, if the hypervisor counts generations.
    generation: Option<u64>,
    disruption_marker: u64,
    restart: Command,
}

impl Hypervisor {
    /// Nothing, if this machine has no such device.
    pub fn open() -> io::Result<Option<Hypervisor>> {
        let path = env::var_os(DEVICE_VARIABLE).unwrap_or(DEVICE.into());
        let page = match File::open(&path).and_then(map) {
            Ok(page) => page,
            Err(error) if error.kind() == io::ErrorKind::NotFound && path == DEVICE => return Ok(None),
            Err(error) => {
                tracing::warn!(%error, device = %path.display(), "cannot read the hypervisor's generation counter");
                return Ok(None);
            }
        };
        Ok(Some(Hypervisor {
            page,
            generation: (read(page, FLAGS) & HAS_GENERATION != 0).then(|| read(page, GENERATION)),
            disruption_marker: read(page, DISRUPTION_MARKER),
            restart: crate::sentry::own_command()?,
        }))
    }

    pub fn counts_generations(&self) -> bool {
        self.generation.is_some()
    }

    /// Starts this process again if the guest has been loaded from a snapshot. To the other nodes, that is a kill and a restart.
    pub fn restart_if_loaded(&mut self) -> io::Result<()> {
        if self.generation.is_none_or(|first| first == read(self.page, GENERATION)) {
            return Ok(());
        }
        tracing::warn!("this guest was loaded from a snapshot, so the node starts again");
        Err(self.restart.exec())
    }

    /// Whether the clock has been disturbed since the last call, as by a live migration.
    pub fn take_disruption(&mut self) -> bool {
        let marker = read(self.page, DISRUPTION_MARKER);
        std::mem::replace(&mut self.disruption_marker, marker) != marker
    }
}

fn read(page: &[AtomicU64], word: usize) -> u64 {
    // Only a relaxed load is sound on memory that cannot be written.
    u64::from_le(page[word].load(Ordering::Relaxed))
}

/// The mapping spares each turn a system call, and lasts as long as the process.
#[allow(unsafe_code)]
fn map(mut device: File) -> io::Result<&'static [AtomicU64]> {
    let mut bytes = [0; WORDS * 8];
    device.read_exact(&mut bytes)?;
    if !bytes.starts_with(MAGIC) {
        return Err(io::Error::other("it is no VMClock device"));
    }
    // SAFETY: the kernel picks the address, so no other memory is replaced.
    match unsafe { libc::mmap(ptr::null_mut(), bytes.len(), libc::PROT_READ, libc::MAP_SHARED, device.as_raw_fd(), 0) }
    {
        libc::MAP_FAILED => Err(io::Error::last_os_error()),
        // SAFETY: the page is aligned, has that many bytes, is never unmapped, and is read only as atomics.
        page => Ok(unsafe { std::slice::from_raw_parts(page.cast(), WORDS) }),
    }
}
