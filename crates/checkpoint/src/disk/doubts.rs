//! Files that the disk fails to give, or hangs on.
//!
//! Such a file is neither counted on nor deleted. The leader hears that it is unreadable, and so turns to other copies or to a
//! newer checkpoint. The file is read again until it proves sound or damaged, or is released.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use lockstep_store::start_thread;

use super::{Files, KeptFile, pauses};
use crate::keeper::Event;

/// A disk that takes this long for one page counts as hung. A busy disk must stay well below it.
const HUNG_TIME: Duration = Duration::from_secs(10);

impl KeptFile {
    /// Runs a short call to the disk without which this file is of no use.
    pub fn watching<T>(&self, call: impl FnOnce() -> T) -> T {
        let began = Instant::now();
        self.calls.lock().push(began);
        let outcome = call();
        let mut calls = self.calls.lock();
        let own = calls.iter().position(|&it| it == began).expect("only its caller removes a call");
        calls.swap_remove(own);
        outcome
    }

    fn is_hung(&self, now: Instant) -> bool {
        self.calls.lock().iter().any(|&began| began + HUNG_TIME <= now)
    }
}

impl Files {
    pub fn doubt_hung_files(self: &Arc<Self>, now: Instant) {
        let hung = Vec::from_iter(self.index.lock().values().filter(|file| file.is_hung(now)).cloned());
        hung.iter().for_each(|file| self.doubt(file, &io::Error::other("its disk does not answer")));
    }

    pub(super) fn doubt(self: &Arc<Self>, file: &Arc<KeptFile>, why: &io::Error) {
        let name = file.trailer.name;
        let Some(_index) = self.index_with(file).filter(|_| !file.is_doubted.swap(true, Relaxed)) else {
            return;
        };
        tracing::warn!("cannot read a file of segment {} for now: {why}", name.segment);
        (self.tell)(Event::Unreadable(name));
        let (files, file) = (Arc::downgrade(self), Arc::downgrade(file));
        if let Err(error) = start_thread("reread", move || read_until_known(&files, &file)) {
            tracing::warn!("a file of segment {} will not be read again: {error}", name.segment);
        }
    }
}

fn read_until_known(files: &Weak<Files>, file: &Weak<KeptFile>) {
    for pause in pauses() {
        thread::sleep(pause);
        let Some((files, file)) = files.upgrade().zip(file.upgrade()) else { return };
        if files.index_with(&file).is_none() {
            return;
        }
        if !file.is_hung(Instant::now()) && files.open(file.clone()).read(0..u64::MAX, |_| Ok(())).is_ok() {
            file.is_doubted.store(false, Relaxed);
            return files.announce(&file);
        }
    }
}
