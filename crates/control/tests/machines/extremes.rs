//! A panic on a logged number would end every coordinator in turn. So no number that comes from outside may cause one.

use std::collections::BTreeMap;
use std::panic::catch_unwind;

use lockstep_control::ledger::Entry;
use lockstep_control::{log, sealed};
use lockstep_protocol::{LogEnd, Request};
use serde_json::{Value, json};

use crate::world::*;

/// Returns a job that has a checkpoint, has got over the loss of a worker, and has just lost its leader.
fn recovered_job() -> World {
    let mut spec = spec("out", 3);
    (spec.checkpoint_every, spec.max_supersteps, spec.min_workers) = (Some(1), Some(99), Some(2));
    spec.vertex_timeout = Some(SECOND);
    let mut world = World::running(4, spec);
    world.checkpoint(2);
    world.advance_to(4);
    world.run(3 * SECOND);
    world.kill_worker(0);
    world.run(2 * TIMEOUT);
    world.kill_coordinator(0);
    world
}

fn numbers(value: &Value, pointer: String) -> Vec<String> {
    match value {
        Value::Number(_) => vec![pointer],
        Value::Array(items) => {
            items.iter().enumerate().flat_map(|(at, it)| numbers(it, format!("{pointer}/{at}"))).collect()
        }
        Value::Object(fields) => {
            fields.iter().flat_map(|(name, it)| numbers(it, format!("{pointer}/{name}"))).collect()
        }
        _ => Vec::new(),
    }
}

fn read_log(world: &World) -> Value {
    let objects = world.storage.objects.iter().filter(|(url, _)| url.contains("/log/"));
    json!(Vec::from_iter(
        (0..).zip(objects).map(|(position, (_, bytes))| log::decode(position, bytes).unwrap())
    ))
}

fn take_over(log: Vec<Vec<Entry>>) {
    let (mut world, mut end) = (recovered_job(), LogEnd { length: 0, checksum: 0 });
    world.storage.objects.retain(|url, _| !url.contains("/coordinators/"));
    let objects = world.storage.objects.iter_mut().filter(|(url, _)| url.contains("/log/"));
    for ((_, bytes), entries) in objects.zip(log) {
        *bytes = log::encode_after(end, entries);
        end = LogEnd { length: end.length + 1, checksum: sealed::checksum_of(bytes) };
    }
    world.add_coordinator();
    world.run(2 * TIMEOUT);
    world.send_submission("next", spec("next", 1));
    world.advance_to(6);
    world.kill_worker(1);
    world.add_worker();
    world.run(2 * TIMEOUT);
    world.ask(Request::History(id("job").into()));
    assert_eq!(world.status().job, id("job"));
}

#[test]
fn a_leader_takes_over_whatever_numbers_users_workers_and_inputs_have_brought_into_the_log() {
    let recorded = read_log(&recovered_job());
    let (mut tried, mut fatal) = (0, Vec::new());
    let mut fields = BTreeMap::<String, Vec<String>>::new();
    let is_from_outside =
        |pointer: &String| ["/Submitted/", "/worker/", "/input/"].iter().any(|it| pointer.contains(it));
    for pointer in numbers(&recorded, String::new()).into_iter().filter(is_from_outside) {
        fields.entry(pointer.replace(|it: char| it.is_ascii_digit(), "")).or_default().push(pointer);
    }
    for (field, pointers) in fields {
        let with = |number: Value| {
            let mut log = recorded.clone();
            pointers.iter().for_each(|it| *log.pointer_mut(it).unwrap() = number.clone());
            serde_json::from_value(log).ok().map(|log| (number, log))
        };
        let least = [json!(i32::MIN), json!(0)].into_iter().find_map(with);
        let most =
            [u64::MAX, u32::MAX.into(), i32::MAX as u64, 255].into_iter().map(Value::from).find_map(with);
        for (number, log) in least.into_iter().chain(most) {
            tried += 1;
            if catch_unwind(|| take_over(log)).is_err() {
                fatal.push(format!("{field} = {number}"));
            }
        }
    }
    assert!(tried > 30 && fatal.is_empty(), "of {tried}: {fatal:#?}");
}
