//! Finds out whether the store answers this member at all, for as long as it has work with storage.

use std::rc::Rc;

use lockstep_store::Error;

use super::Line;
use crate::world::storage;

pub async fn watch(line: Rc<Line>) {
    let interval = line.member.borrow().store_tick_interval();
    line.process.sleep(line.process.world.dice.up_to(interval)).await;
    for tick in line.process.world.dice.among(0..=1).. {
        line.process.sleep(interval).await;
        if line.member.borrow_mut().handle_store_tick(tick as u64) {
            line.process.spawn(probe(line.clone()));
        }
    }
}

async fn probe(line: Rc<Line>) {
    if let Err(Error::NotFound(_)) = storage::get(&line.process, &line.resources.store_url, "absent").await {
        line.member.borrow_mut().handle_store_answer();
    }
}
