//! Watches the core while it works for a script. If it crashes or sticks there, the sentry writes down which script that
//! was, and starts the process again, which then refuses the script.
//!
//! The budgets should make this needless. It is here so that a hole in them costs one script, and not the world.

use crate::spawn_essential;
use anyhow::{Context, Result};
use lanternfall_script::{Culprit, Running, Strike, Suspect, Task};
use rustix::fs::{Mode, OFlags};
use std::convert::Infallible;
use std::fmt::Write as _;
use std::fs::File;
use std::io::Write as _;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{self, Command};
use std::sync::atomic::{AtomicBool, AtomicI32, Ordering};
use std::time::Duration;
use std::{env, fs, io, mem, ptr, thread};

/// In the node's folder. A line for each strike: the script's hash, the creator, its name, the object, and the words of the `Task`.
const FILE: &str = "condemned";
const LINE_BYTES: usize = 4 << 10;
const LOOK_INTERVAL: Duration = Duration::from_millis(100);
/// Of the core's own CPU time, so that a paused or starved node blames no one. A sound piece of work takes a few milliseconds.
const STUCK_AFTER: Duration = Duration::from_secs(2);
/// How long a core that has crashed waits for the sentry, before the process ends as it would have.
const CRASH_WAIT: Duration = Duration::from_secs(30);

pub static RUNNING: Running = Running::new();
static CORE_THREAD: AtomicI32 = AtomicI32::new(0);
static HAS_CRASHED: AtomicBool = AtomicBool::new(false);

/// The core's thread keeps it for as long as it runs scripts, so that a panic passes it.
pub struct Sentry {
    /// The scripts that have struck this node.
    pub condemned: Vec<Strike>,
}

impl Sentry {
    /// Call it once, on the core's thread.
    pub fn start(dir: &Path) -> Result<Sentry> {
        let path = dir.join(FILE);
        let lines = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => String::new(),
            read => String::from_utf8_lossy(&read.with_context(|| format!("cannot read {}", path.display()))?).into(),
        };
        let strikes = lines.lines().filter_map(|line| {
            let strike = strike_in(line)?;
            tracing::warn!(script = line, file = %path.display(), "this script has crashed or hung the node, and is refused");
            Some(strike)
        });
        let condemned = strikes.collect();
        let restart = own_command()?;
        let dir = File::open(dir).with_context(|| format!("cannot open {}", dir.display()))?;
        let mut line = String::with_capacity(LINE_BYTES);
        line.extend((!lines.is_empty() && !lines.ends_with('\n')).then_some('\n'));
        let watch = Watch { core_clock: own_cpu_clock()?, restart, dir, line };
        spawn_essential("sentry", move || watch.run())?;
        CORE_THREAD.store(rustix::thread::gettid().as_raw_nonzero().get(), Ordering::Relaxed);
        catch_crashes()?;
        Ok(Sentry { condemned })
    }
}

/// The command that started this process. Call it at the start, before an upgrade can replace the program's file.
pub(crate) fn own_command() -> io::Result<Command> {
    let (mut command, mut words) = (Command::new(env::current_exe()?), env::args_os());
    command.arg0(words.next().unwrap_or_default()).args(words);
    Ok(command)
}

impl Drop for Sentry {
    fn drop(&mut self) {
        if thread::panicking() {
            hand_crash_over();
        }
    }
}

/// Safe in a signal's handler.
fn hand_crash_over() {
    let is_core = rustix::thread::gettid().as_raw_nonzero().get() == CORE_THREAD.load(Ordering::Relaxed);
    if is_core && RUNNING.piece().is_some() && !HAS_CRASHED.swap(true, Ordering::AcqRel) {
        thread::sleep(CRASH_WAIT);
    }
}

fn strike_in(line: &str) -> Option<Strike> {
    let mut words = line.trim_start_matches('\u{feff}').split_whitespace();
    let culprit = Culprit { hash: u128::from_str_radix(words.next()?, 16).ok()?, creator: words.next()?.into() };
    let task = match (words.nth(2).map(Into::into), words.next().and_then(|it| u64::from_str_radix(it, 16).ok())) {
        (Some(handler), Some(event)) => Task::Run { handler, event },
        (Some(handler), None) => Task::FirstTurn { handler },
        (None, _) => Task::Whole,
    };
    Some(Strike { culprit, task })
}

/// It has all that it needs beforehand, since the core may have used up the memory, or crashed inside the allocator.
struct Watch {
    core_clock: libc::clockid_t,
    restart: Command,
    dir: File,
    line: String,
}

impl Watch {
    fn run(mut self) {
        let (mut last, mut spent) = ((None, Duration::ZERO), Duration::ZERO);
        loop {
            thread::sleep(LOOK_INTERVAL);
            let has_crashed = HAS_CRASHED.load(Ordering::Acquire);
            let (piece, cpu) = (RUNNING.piece(), read_clock(self.core_clock));
            let (last_piece, last_cpu) = mem::replace(&mut last, (piece, cpu));
            // A hypervisor's pause can pass for CPU time, so one look counts for little.
            let more = cpu.saturating_sub(last_cpu).min(2 * LOOK_INTERVAL);
            spent = if piece == last_piece { spent + more } else { Duration::ZERO };
            if let Some(suspect) =
                piece.filter(|_| has_crashed || spent >= STUCK_AFTER).and_then(|it| RUNNING.suspect(it))
            {
                let Err(error) = self.start_again(&suspect, if has_crashed { "crashed" } else { "stuck" });
                _ = writeln!(io::stderr(), "cannot write `{FILE}` and start again: {}", error.kind());
                process::exit(1);
            }
        }
    }

    /// To the disk and the other nodes, this is a kill and a restart.
    fn start_again(&mut self, Suspect { strike, script, object }: &Suspect, how: &str) -> io::Result<Infallible> {
        let (Strike { culprit, task }, line) = (strike, &mut self.line);
        _ = write!(line, "{:032x} {} {script} {object}", culprit.hash, culprit.creator);
        _ = match task {
            Task::Whole => writeln!(line),
            Task::FirstTurn { handler } => writeln!(line, " {handler}"),
            Task::Run { handler, event } => writeln!(line, " {handler} {event:016x}"),
        };
        _ = write!(io::stderr(), "the core has {how} in a script, so the node starts again and refuses it: {line}");
        let flags = OFlags::WRONLY | OFlags::APPEND | OFlags::CREATE | OFlags::CLOEXEC;
        let mut file = File::from(rustix::fs::openat(&self.dir, FILE, flags, Mode::RUSR | Mode::WUSR)?);
        file.write_all(line.as_bytes())?;
        file.sync_all()?;
        self.dir.sync_all()?;
        Err(self.restart.exec())
    }
}

#[allow(unsafe_code)]
fn own_cpu_clock() -> io::Result<libc::clockid_t> {
    let mut clock = 0;
    // SAFETY: the thread is this one, and the pointer is to a local.
    match unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut clock) } {
        0 => Ok(clock),
        error => Err(io::Error::from_raw_os_error(error)),
    }
}

/// Zero once the clock's thread has ended.
#[allow(unsafe_code)]
fn read_clock(clock: libc::clockid_t) -> Duration {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is to a local.
    unsafe { libc::clock_gettime(clock, &mut time) };
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// `signal-hook` refuses these signals, and its handlers do not run on the spare stack that an overflow needs.
#[allow(unsafe_code)]
fn catch_crashes() -> io::Result<()> {
    extern "C" fn on_crash(signal: libc::c_int, info: *mut libc::siginfo_t, _: *mut libc::c_void) {
        // SAFETY: the kernel passes a valid `info`, which has a sender if its code is not above zero.
        let is_own = unsafe { (*info).si_code > 0 || (*info).si_pid() as u32 == process::id() };
        if is_own {
            hand_crash_over();
        }
        // SAFETY: it takes no pointer. The signal has its default action again.
        unsafe { libc::raise(signal) };
    }
    for signal in [libc::SIGABRT, libc::SIGSEGV, libc::SIGBUS, libc::SIGILL, libc::SIGTRAP, libc::SIGFPE] {
        // SAFETY: zeros are a valid `sigaction`, and the handler calls only what is safe in one.
        let failed = unsafe {
            let mut action: libc::sigaction = mem::zeroed();
            action.sa_sigaction = on_crash as *const () as usize;
            action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_RESETHAND;
            libc::sigaction(signal, &action, ptr::null_mut()) != 0
        };
        if failed {
            return Err(io::Error::last_os_error());
        }
    }
    Ok(())
}
