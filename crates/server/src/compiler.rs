//! Compiles scripts one at a time, in a child process that a hostile source can abort without harm.

use crate::mailbox::{Mail, Mailer};
use crate::spawn_essential;
use lanternfall_model::{Code, Name};
use lanternfall_script::Purpose;
use std::{io, process::Command, sync::mpsc};

const QUEUED_MAX: usize = 256;

pub struct Compiler {
    jobs: mpsc::SyncSender<(u64, Purpose, Name, String)>,
    mailer: Mailer,
}

impl Compiler {
    pub fn start(child: fn() -> Command, mailer: &Mailer) -> io::Result<Compiler> {
        let (jobs, queue) = mpsc::sync_channel::<(u64, Purpose, Name, String)>(QUEUED_MAX);
        let results = mailer.clone();
        spawn_essential("compiler", move || {
            let mut compiler = lanternfall_script::Compiler::new(child);
            for (job, purpose, name, source) in queue {
                results.send(Mail::Compiled { job, script: compiler.compile_for(purpose, &name, &source) });
            }
        })?;
        Ok(Compiler { jobs, mailer: mailer.clone() })
    }

    pub fn submit(&self, job: u64, purpose: Purpose, name: Name, source: String) {
        if self.jobs.try_send((job, purpose, name, source)).is_err() {
            let error = Code::Overloaded.because(format!("{QUEUED_MAX} scripts are waiting to be compiled"));
            self.mailer.send(Mail::Compiled { job, script: Err(error) });
        }
    }
}
