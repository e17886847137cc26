//! Fills a new cluster from a backup, through the file and the stages of `lanternfall restore`.

use super::{Cluster, Crash};
use fastrand::Rng;
use lanternfall_model::backup::file::{Header, SetAside, Writer};
use lanternfall_model::backup::{Page, Request, Restore, can_go_on_after, is_done, pieces_of, requests_in};
use lanternfall_model::protocol::{Op, Outcome, Reply};
use lanternfall_model::{Code, Error, SECOND};
use std::io::{self, Cursor};

/// What `lanternfall backup` writes for these pages, which have been settled.
pub fn file_of(pages: &[Page]) -> Vec<u8> {
    let write = || -> io::Result<Vec<u8>> {
        let mut writer = Writer::begin(Vec::new(), Header::default())?;
        pages.iter().try_for_each(|page| writer.write_page(page.clone()))?;
        Ok(writer.finish()?.0)
    };
    write().expect("writing to memory cannot fail")
}

impl Cluster {
    /// Each stage goes in any order. Somewhere among them an owner loses power, and stays down.
    pub fn restore(&mut self, pages: &[Page], rng: &mut Rng) -> Result<(), Error> {
        match self.restore_file(&file_of(pages), rng, |_| {})?.first() {
            Some(SetAside { what, why, .. }) => Err(Code::Partial.because(format!("{what} was set aside: {why}"))),
            None => Ok(()),
        }
    }

    /// The same for a file, with `meanwhile` called after each request of a stage. Returns what was set aside.
    pub fn restore_file(
        &mut self,
        file: &[u8],
        rng: &mut Rng,
        mut meanwhile: impl FnMut(&mut Cluster),
    ) -> Result<Vec<SetAside>, Error> {
        let unreadable = |cause: io::Error| Code::Invalid.because(cause.to_string());
        let mut restore = Restore::read(Cursor::new(file)).map_err(unreadable)?;
        // Small worlds need small batches, for crashes and splits to fall among them.
        restore.batch_len = 2;
        restore.beginning(&self.map).into_iter().try_for_each(|request| self.send_whole(request).map(drop))?;
        let (crash_at, mut sent) = (rng.u64(..restore.plan(&self.map).max(1)), 0);
        loop {
            let Some(stage) = restore.next_stage(&self.map) else { break };
            let mut requests = stage.collect::<io::Result<Vec<_>>>().map_err(unreadable)?;
            rng.shuffle(&mut requests);
            for request in requests {
                let (id, count) = (request.0.clone(), requests_in(&request.1));
                match self.send_whole(request.clone()) {
                    outcome if is_done(&request.1, &outcome) => {}
                    Err(error) if !can_go_on_after(&error) => return Err(error),
                    outcome => restore.note_undone(request, &outcome),
                }
                if let Some(owner) = self.owner_of(&id).filter(|_| (sent..sent + count).contains(&crash_at)) {
                    self.crash(owner, Crash::PowerLoss);
                    self.run_for(SECOND);
                }
                sent += count;
                (0..count).for_each(|_| meanwhile(self));
            }
        }
        restore.ending(&self.map).into_iter().try_for_each(|request| self.send_whole(request).map(drop))?;
        Ok(restore.set_aside)
    }

    fn send_whole(&mut self, (id, op): Request) -> Outcome {
        let Op::Backup(request) = op else { return self.call(&id, op) };
        pieces_of(*request)
            .into_iter()
            .try_fold(Reply::Version(0), |_, piece| self.call(&id, Op::Backup(Box::new(piece))))
    }
}
