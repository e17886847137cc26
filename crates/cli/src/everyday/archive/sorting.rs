//! Sorts more than fits in memory, as sorted runs in temporary files that are then merged.

use serde::{Serialize, de::DeserializeOwned};
use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::io::{self, BufRead, BufReader, BufWriter, Seek, Write};

type Run<T> = Box<dyn Iterator<Item = io::Result<T>> + Send>;

/// With more runs than this, they are merged into one, which bounds the open files.
const RUNS_MAX: usize = 256;

pub struct Sorter<T> {
    bytes_max: usize,
    bytes: usize,
    unsorted: Vec<T>,
    runs: Vec<Run<T>>,
}

impl<T: Ord + Serialize + DeserializeOwned + Send + 'static> Sorter<T> {
    pub fn within(bytes_max: usize) -> Sorter<T> {
        Sorter { bytes_max, bytes: 0, unsorted: Vec::new(), runs: Vec::new() }
    }

    /// `bytes` is about how much memory the item takes.
    pub fn push(&mut self, item: T, bytes: usize) -> io::Result<()> {
        self.unsorted.push(item);
        self.bytes += bytes;
        if self.bytes > self.bytes_max {
            let mut run = self.sorted_memory();
            if self.runs.len() == RUNS_MAX {
                run = merged(self.runs.drain(..).chain([run]).collect())?;
            }
            self.runs.push(through_a_file(run)?);
        }
        Ok(())
    }

    fn sorted_memory(&mut self) -> Run<T> {
        self.bytes = 0;
        self.unsorted.sort_unstable();
        Box::new(std::mem::take(&mut self.unsorted).into_iter().map(Ok))
    }

    pub fn finish(mut self) -> io::Result<Run<T>> {
        let last = self.sorted_memory();
        self.runs.push(last);
        merged(self.runs)
    }
}

fn through_a_file<T: Serialize + DeserializeOwned>(run: Run<T>) -> io::Result<Run<T>> {
    let mut output = BufWriter::new(tempfile::tempfile()?);
    for item in run {
        serde_json::to_writer(&mut output, &item?)?;
        output.write_all(b"\n")?;
    }
    let mut file = output.into_inner()?;
    file.rewind()?;
    Ok(Box::new(BufReader::new(file).lines().map(|line| Ok(serde_json::from_str(&line?)?))))
}

fn merged<T: Ord + Send + 'static>(mut runs: Vec<Run<T>>) -> io::Result<Run<T>> {
    let mut heads = BinaryHeap::new();
    for (at, run) in runs.iter_mut().enumerate() {
        heads.extend(run.next().transpose()?.map(|item| Reverse((item, at))));
    }
    Ok(Box::new(std::iter::from_fn(move || {
        let Reverse((item, at)) = heads.pop()?;
        let refilled = runs[at].next().transpose().map(|next| heads.extend(next.map(|next| Reverse((next, at)))));
        Some(refilled.map(|()| item))
    })))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_number_of_runs_comes_out_in_order() {
        for count in [0, 3, 100, 3_000] {
            let (mut rng, mut sorter) = (fastrand::Rng::with_seed(1), Sorter::within(4));
            let mut items = Vec::from_iter((0..count).map(|_| rng.u16(..500)));
            items.iter().for_each(|item| sorter.push(*item, 1).unwrap());
            items.sort_unstable();
            assert_eq!(Vec::from_iter(sorter.finish().unwrap().map(Result::unwrap)), items);
        }
    }
}
