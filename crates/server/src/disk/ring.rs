//! The core adds frames to the open segment itself, through io_uring with `O_DIRECT | O_DSYNC`.
//!
//! The commit thread still begins each segment, and repeats any write that fails here. Where the kernel has no rings, or
//! the file system no direct writes, it does them all. The bytes on disk are the same either way.

use super::{BLOCK_BYTES, Folder, READ_AHEAD_BYTES};
use crate::spawn_essential;
use io_uring::{IoUring, opcode, squeue::Flags, types::Fd};
use lanternfall_world::{DiskDone, DiskJob};
use mio::{Interest, Registry, Token, unix::SourceFd};
use rustix::fs::OFlags;
use std::os::{fd::AsRawFd, unix::fs::OpenOptionsExt};
use std::{fs::File, io, path::PathBuf, sync::mpsc, time::Instant};

/// A larger frame goes to the commit thread.
const FRAME_BYTES_MAX: usize = 1 << 20;

pub struct Ring {
    ring: IoUring,
    opened: mpsc::Receiver<(u64, File)>,
    segment: Option<(u64, File)>,
    /// Aligned, as direct writes need.
    buffer: &'static mut [u8],
    /// With its length, and when it began.
    writing: Option<(DiskJob, usize, Instant)>,
}

/// The commit thread's part, since opening a file can wait for the disk.
pub struct Opener {
    opened: mpsc::Sender<(u64, File)>,
    open: Option<PathBuf>,
    closed: mpsc::Sender<PathBuf>,
}

impl Ring {
    /// The end of a write wakes `registry`'s poller.
    pub fn new(folder: &Folder, registry: &Registry, token: Token) -> io::Result<(Ring, Opener)> {
        let ring = IoUring::builder().setup_coop_taskrun().build(1)?;
        // A sandbox may allow a ring to be made, and not used.
        ring.submit()?;
        // A write can outlive a killed node. The ring then holds the folder's lock until that write has ended.
        ring.submitter().register_files(&[folder.handle.as_raw_fd()])?;
        registry.register(&mut SourceFd(&ring.as_raw_fd()), token, Interest::READABLE)?;
        let buffer = vec![0; FRAME_BYTES_MAX + BLOCK_BYTES].leak();
        let unaligned = buffer.as_ptr().align_offset(BLOCK_BYTES);
        let buffer = &mut buffer[unaligned..][..FRAME_BYTES_MAX];
        let ((sender, opened), (closed, to_read_back)) = (mpsc::channel(), mpsc::channel());
        spawn_essential("disk-read-back", move || to_read_back.into_iter().for_each(|path| drop(read_back(path))))?;
        Ok((Ring { ring, opened, segment: None, buffer, writing: None }, Opener { opened: sender, open: None, closed }))
    }

    /// Gives back a job that is not for the ring.
    pub fn submit(&mut self, mut job: DiskJob) -> Option<DiskJob> {
        self.segment = self.opened.try_iter().last().or(self.segment.take());
        let Some((open, file)) = self.segment.as_ref().filter(|_| self.writing.is_none()) else { return Some(job) };
        let append = job.as_append().filter(|(segment, _, frame)| segment == open && frame.len() <= FRAME_BYTES_MAX);
        let Some((_, offset, frame)) = append else { return Some(job) };
        let len = frame.len();
        self.buffer[..len].copy_from_slice(frame);
        let write = opcode::Write::new(Fd(file.as_raw_fd()), self.buffer.as_ptr(), len as u32).offset(offset).build();
        // A worker of the kernel must start it. Noting the file's new time waits for the journal, and so for a slow disk.
        let write = write.flags(Flags::ASYNC);
        // SAFETY: the kernel only reads the buffer, which is never freed, and is not changed while there is `writing`.
        #[allow(unsafe_code)]
        let pushed = unsafe { self.ring.submission().push(&write) };
        pushed.expect("one write is out at a time");
        self.writing = Some((job, len, Instant::now()));
        self.enter();
        None
    }

    /// What the kernel cannot take now stays queued for the next try.
    fn enter(&mut self) {
        if !self.ring.submission().is_empty()
            && let Err(error) = self.ring.submit()
        {
            tracing::warn!(%error, "cannot start a write of the log, and will keep trying");
        }
    }

    /// The write that has ended, if any. One that has failed comes back as its job.
    pub fn collect(&mut self) -> Option<Result<DiskDone, DiskJob>> {
        self.enter();
        let written = self.ring.completion().next()?.result();
        let (job, len, began) = self.writing.take()?;
        if written != len as i32 {
            self.segment = None;
            return Some(Err(job));
        }
        lanternfall_gateway::note_sync(true, began.elapsed());
        Some(Ok(job.appended(len as u64)))
    }
}

impl Opener {
    /// Call it after a segment's first frame, and before the core hears of that.
    pub fn open(&mut self, number: u64, path: PathBuf) {
        self.open.take().into_iter().for_each(|closed| drop(self.closed.send(closed)));
        let flags = (OFlags::DIRECT | OFlags::DSYNC).bits() as i32;
        if let Ok(file) = File::options().write(true).custom_flags(flags).open(&path) {
            drop(self.opened.send((number, file)));
            self.open = Some(path);
        }
    }
}

/// A takeover reads the log, and direct writes leave none of it in the page cache. Sending a file to `/dev/null` fills
/// the cache and copies no byte, so it takes a quarter of the CPU of reading the file.
fn read_back(segment: PathBuf) -> io::Result<()> {
    let (segment, nowhere) = (File::open(segment)?, File::options().write(true).open("/dev/null")?);
    while rustix::fs::sendfile(&nowhere, &segment, None, READ_AHEAD_BYTES)? > 0 {}
    Ok(())
}
