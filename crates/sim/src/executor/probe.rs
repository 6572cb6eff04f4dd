//! Finds out whether the store answers this member at all, for as long as it has work with storage.

use std::rc::Rc;

use lockstep_store::Error;

use super::ControlChannel;
use crate::world::storage;

pub async fn watch(control_channel: Rc<ControlChannel>) {
    let interval = control_channel.member.borrow().store_tick_interval();
    control_channel.process.sleep(control_channel.process.world.dice.up_to(interval)).await;
    for tick in control_channel.process.world.dice.among(0..=1).. {
        control_channel.process.sleep(interval).await;
        if control_channel.member.borrow_mut().handle_store_tick(tick as u64) {
            control_channel.process.spawn(probe(control_channel.clone()));
        }
    }
}

async fn probe(control_channel: Rc<ControlChannel>) {
    if let Err(Error::NotFound(_)) =
        storage::get(&control_channel.process, &control_channel.resources.store_url, "absent").await
    {
        control_channel.member.borrow_mut().handle_store_answer();
    }
}
