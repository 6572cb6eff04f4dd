//! Finds out whether the store answers this member at all, for as long as it has work with storage.

use std::rc::Rc;
use std::time::Duration;

use lockstep_store::Error;

use super::Line;
use crate::world::storage;

pub async fn watch(line: Rc<Line>) {
    let interval = line.job.failure_timeout / 2;
    line.process.sleep(line.process.world.dice.up_to(interval)).await;
    for tick in line.process.world.dice.among(0..=1).. {
        line.process.sleep(interval).await;
        let silence = &mut line.progress.borrow_mut().store_silence;
        if line.storage_calls.get() == 0 {
            *silence = Duration::ZERO;
        } else {
            *silence += interval;
            if tick.is_multiple_of(2) {
                line.process.spawn(probe(line.clone()));
            }
        }
    }
}

async fn probe(line: Rc<Line>) {
    if let Err(Error::NotFound(_)) = storage::get(&line.process, &line.resources.store_url, "absent").await {
        line.progress.borrow_mut().store_silence = Duration::ZERO;
    }
}
