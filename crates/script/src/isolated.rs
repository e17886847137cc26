//! Compiles strangers' sources in a child process, because 16 KB of source can overflow the compiler's stack.
//!
//! One child serves many compiles. Each message on its pipes is a 4-byte length and a wire-encoded body.

use crate::budget::{COMPILE_MEMORY_BYTES, COMPILE_TIME_MS};
use crate::heap::Heap;
use crate::{Purpose, Script, compile};
use lanternfall_model::{Code, Error, wire};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use rustix::time::{ClockId, clock_gettime};
use serde::{Serialize, de::DeserializeOwned};
use std::io::{self, Read, Write};
use std::process::{Child, Command, Stdio};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::thread;
use std::time::Duration;

/// Comes before the child's first reply, so that a child that never started is not blamed on a source.
const GREETING: &[u8] = b"lanternfall compiler 2\n";
/// The machine that restores a script may be slower than the one that accepted it.
const RESTORE_ALLOWANCE: u64 = 6;
const STACK_BYTES: usize = 64 << 20;

type Reply = Result<Script, Error>;

fn send(pipe: &mut impl Write, message: &impl Serialize) -> io::Result<()> {
    let body = wire::encode(message);
    pipe.write_all(&[&(body.len() as u32).to_le_bytes()[..], &body].concat())?;
    pipe.flush()
}

fn receive<T: DeserializeOwned>(pipe: &mut impl Read) -> io::Result<T> {
    let (mut length, mut body) = ([0; 4], Vec::new());
    pipe.read_exact(&mut length)?;
    pipe.take(u32::from_le_bytes(length).into()).read_to_end(&mut body)?;
    wire::decode(&body).map_err(io::Error::other)
}

/// CPU time, so that a busy machine refuses no script.
fn cpu_us() -> u64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000
}

/// The child's side: limits this process's memory, then answers requests on stdin until it closes.
pub fn serve_compiles() -> io::Result<()> {
    for (resource, bytes) in [(Resource::Data, COMPILE_MEMORY_BYTES), (Resource::Core, 0)] {
        // No process may raise the limit that it was started under.
        let bytes = getrlimit(resource).maximum.map_or(bytes, |most| most.min(bytes));
        setrlimit(resource, Rlimit { current: Some(bytes), maximum: Some(bytes) })?;
    }
    let serve = || {
        let (mut requests, mut replies) = (io::stdin().lock(), io::stdout().lock());
        replies.write_all(GREETING)?;
        let mut heap = Heap::new(Some(cpu_us));
        while let Ok((purpose, name, source)) = receive::<(Purpose, String, String)>(&mut requests) {
            let reply = match purpose {
                Purpose::Deploy => compile::compile_and_lint(&mut heap, &name, &source),
                Purpose::Restore | Purpose::Resume(_) => compile::compile_in(&mut heap, purpose, &name, &source),
            };
            send(&mut replies, &reply)?;
        }
        Ok(())
    };
    let served = thread::Builder::new().stack_size(STACK_BYTES).spawn(serve)?.join();
    served.unwrap_or_else(|_| Err(io::Error::other("the compiler panicked")))
}

struct Worker {
    child: Child,
    replies: Receiver<Reply>,
}

impl Worker {
    fn start(mut command: Command) -> io::Result<Worker> {
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()).spawn()?;
        let mut pipe = child.stdout.take().expect("stdout is piped");
        let (sender, replies) = mpsc::channel();
        let worker = Worker { child, replies };
        let mut greeting = [0; GREETING.len()];
        pipe.read_exact(&mut greeting)?;
        if greeting != GREETING {
            return Err(io::Error::other("it is another version"));
        }
        thread::Builder::new()
            .name("compiler".into())
            .spawn(move || while receive(&mut pipe).is_ok_and(|reply| sender.send(reply).is_ok()) {})?;
        Ok(worker)
    }
}

impl Drop for Worker {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}

/// The parent's side. It starts a child when it needs one, and again after a source has brought one down.
pub struct Compiler {
    command: Box<dyn Fn() -> Command + Send>,
    worker: Option<Worker>,
}

impl Compiler {
    /// `command` must start a process that calls [`serve_compiles`].
    pub fn new(command: impl Fn() -> Command + Send + 'static) -> Compiler {
        Compiler { command: Box::new(command), worker: None }
    }

    /// Like [`compile`](crate::compile()), and it refuses what [`lint`](crate::lint()) finds. It blocks for at most [`COMPILE_TIME_MS`].
    pub fn compile(&mut self, name: &str, source: &str) -> Result<Script, Error> {
        self.compile_for(Purpose::Deploy, name, source)
    }

    /// A restore may block for `RESTORE_ALLOWANCE` times as long.
    pub fn compile_for(&mut self, purpose: Purpose, name: &str, source: &str) -> Result<Script, Error> {
        let most_ms = COMPILE_TIME_MS * if purpose == Purpose::Deploy { 1 } else { RESTORE_ALLOWANCE };
        compile::check_size(name, source)?;
        let unavailable = |cause| Code::Refused.because(format!("cannot start the compiler: {cause}"));
        let running =
            self.worker.take().and_then(|mut worker| matches!(worker.child.try_wait(), Ok(None)).then_some(worker));
        let mut worker = running.map_or_else(|| Worker::start((self.command)()), Ok).map_err(unavailable)?;
        send(worker.child.stdin.as_mut().expect("stdin is piped"), &(purpose, name, source)).map_err(unavailable)?;
        match worker.replies.recv_timeout(Duration::from_millis(most_ms)) {
            Ok(reply) => {
                self.worker = Some(worker);
                reply
            }
            Err(RecvTimeoutError::Timeout) => {
                Err(Code::Limit.because(format!("{name}:1: a script may take {most_ms} ms to compile")))
            }
            Err(RecvTimeoutError::Disconnected) => {
                Err(Code::Invalid.because(format!("{name}:1: the script is too deeply nested or too large to compile")))
            }
        }
    }
}
