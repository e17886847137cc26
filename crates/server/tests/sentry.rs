//! A process whose core crashes or sticks in a script. The test starts itself as that process, and plants the fault in
//! the engine's host.

use lanternfall_model::{Name, Packed};
use lanternfall_script::{Answer, Call, Engine, Host, Invocation, Ticket, TurnEnd, compile};
use lanternfall_server::sentry::{RUNNING, Sentry};
use std::alloc::{GlobalAlloc, Layout, System};
use std::os::unix::process::ExitStatusExt;
use std::process::{self, Command, Output};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{env, hint::black_box, thread};

const FAULT: &str = "LANTERNFALL_TEST_FAULT";
const FOLDER: &str = "LANTERNFALL_TEST_FOLDER";

#[global_allocator]
static MEMORY: Exhaustible = Exhaustible { is_used_up: AtomicBool::new(false) };

struct Exhaustible {
    is_used_up: AtomicBool,
}

// SAFETY: it only fails, or passes each call on.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Exhaustible {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        if self.is_used_up.load(Ordering::Relaxed) { std::ptr::null_mut() } else { unsafe { System.alloc(layout) } }
    }
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        unsafe { System.dealloc(block, layout) }
    }
}

/// Its `print` has the fault.
struct Faulty(Packed);

fn overflow(depth: u64) -> u64 {
    if black_box(depth) == u64::MAX { 0 } else { black_box(overflow(depth + 1)) + 1 }
}

impl Host for Faulty {
    fn print(&mut self, fault: &str) {
        match fault {
            "abort" => process::abort(),
            "memory" => {
                MEMORY.is_used_up.store(true, Ordering::Relaxed);
                black_box(Box::new(0));
            }
            "panic" => panic!("planted"),
            "overflow" => _ = overflow(0),
            "loop" => loop {
                black_box(());
            },
            "pause" => thread::sleep(Duration::from_secs(3)),
            _ => _ = Command::new("sh").args(["-c", "kill -ABRT $PPID"]).status(),
        }
    }
    fn object(&self) -> (&Packed, u64) {
        (&self.0, 1)
    }
    fn call(&mut self, _: Ticket, _: Call) -> Option<Answer> {
        None
    }
    fn pause(&mut self) -> Option<usize> {
        None
    }
    fn has_had_effect(&self) -> bool {
        false
    }
    fn creator(&self) -> &str {
        "ada"
    }
    fn prefetch(&mut self, _: &[Name]) {}
    fn unix_ms(&mut self) -> u64 {
        0
    }
    fn random_seed(&mut self) -> u64 {
        0
    }
}

/// Runs a sound script, the faulty one and the sound one again, and prints how each ended.
fn be_the_node(fault: &str) {
    let sentry = Sentry::start(env::var(FOLDER).unwrap().as_ref()).unwrap();
    let mut engine = Engine::new(None);
    engine.show_work_in(&RUNNING);
    engine.refuse(sentry.condemned.iter().cloned());
    let event = Invocation { object: "yard:gate".into(), name: "go".into(), ..Invocation::default() };
    for (name, body) in [("sound", ""), ("faulty", &format!("print('{fault}')")), ("sound", "")] {
        if fault == "outside" && name == "faulty" {
            process::abort();
        }
        let script = compile(name, &format!("return {{ go = function() {body} end }}")).unwrap();
        let turn = engine.start(&script, &event, &mut Faulty(Packed::EMPTY_MAP));
        let is_refused = matches!(turn.end, TurnEnd::Failed { error, .. } if error.message.contains("crashed or hung"));
        println!("{name} {}", if is_refused { "refused" } else { "ran" });
    }
}

/// The process's output, and its list of scripts.
fn with_fault(fault: &str) -> (Output, String) {
    let folder = tempfile::tempdir().unwrap();
    let mut node = Command::new(env::current_exe().unwrap());
    let output = node.env(FAULT, fault).env(FOLDER, folder.path()).current_dir(folder.path()).output().unwrap();
    (output, std::fs::read_to_string(folder.path().join("condemned")).unwrap_or_default())
}

fn main() {
    if let Ok(fault) = env::var(FAULT) {
        return be_the_node(&fault);
    }
    if env::args().any(|word| word == "--list") {
        return;
    }
    thread::scope(|scope| {
        for fault in ["abort", "memory", "panic", "overflow", "loop"] {
            scope.spawn(move || {
                let (output, list) = with_fault(fault);
                let lives = "sound ran\nsound ran\nfaulty refused\nsound ran\n";
                assert_eq!(
                    (output.status.code(), &*String::from_utf8_lossy(&output.stdout)),
                    (Some(0), lives),
                    "{fault}"
                );
                assert!(list.ends_with(" ada faulty yard:gate go\n") && list.lines().count() == 1, "{fault}: {list}");
            });
        }
        for (fault, signal) in [("pause", None), ("kill", Some(libc::SIGABRT)), ("outside", Some(libc::SIGABRT))] {
            scope.spawn(move || {
                let (output, list) = with_fault(fault);
                assert_eq!((output.status.signal(), &*list), (signal, ""), "{fault} is no script's fault");
            });
        }
    });
}
