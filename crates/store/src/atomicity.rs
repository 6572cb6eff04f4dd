//! The start-up check that a store's create is atomic.
//!
//! Some S3 servers ignore `If-None-Match`, and others look for the object and then write it without a
//! lock. On either, two coordinators could both write the same log entry. A race can only ever prove
//! a store wrong, but the second kind has a window as long as a write, which a race hits easily.
//!
//! Many races of two run side by side, in place of a few crowded ones, because a sound server may
//! answer the losers of one object at only about one a second.

use std::hash::{BuildHasher, RandomState};
use std::sync::Barrier;
use std::{io, thread};

use bytes::Bytes;

use crate::{Error, Result, Store, no_thread};

const RACES: usize = 16;
const RACERS: usize = 2;

/// Checks `create`, which writes to `store`.
fn check(store: &Store, create: impl Fn(&str, Bytes) -> Result<()> + Sync) -> Result<()> {
    let nonce = RandomState::new().hash_one(std::process::id());
    let verdict_of = |index| {
        let path = format!(".lockstep-race-{nonce:016x}-{index}");
        race(store, &path, &create).map(|verdict| match verdict {
            // Cleaning up would only wait for the same outage again.
            Err(outage @ Error::Unavailable(_)) => Err(outage),
            verdict => verdict.and(store.delete(&path)),
        })
    };
    let side_by_side = thread::scope(|scope| {
        let start = |index| thread::Builder::new().spawn_scoped(scope, move || verdict_of(index));
        let threads = Vec::from_iter((0..RACES).map(start));
        Vec::from_iter(threads.into_iter().map(|thread| thread?.join().expect("a store does not panic")))
    });
    // The races that lacked a thread are run one after another, which takes only one.
    let verdicts = side_by_side.into_iter().enumerate().map(|(index, verdict)| {
        verdict
            .or_else(|_| verdict_of(index))
            .unwrap_or_else(|error| Err(Error::unavailable(no_thread(error).to_string())))
    });
    // One refusal is proof, whatever else went wrong.
    let errors = verdicts.filter_map(Result::err);
    errors.max_by_key(|error| matches!(error, Error::Refused(_))).map_or(Ok(()), Err)
}

/// Returns the verdict, or fails without having written anything if the rival's thread cannot start.
fn race(
    store: &Store,
    path: &str,
    create: &(impl Fn(&str, Bytes) -> Result<()> + Sync),
) -> io::Result<Result<()>> {
    let start = Barrier::new(RACERS);
    let run = |racer: usize| {
        // Opening a connection now keeps its handshake from spreading the racers out.
        let reached = store.head(path);
        start.wait();
        match reached {
            Ok(_) | Err(Error::NotFound(_)) => create(path, racer.to_string().into()),
            Err(error) => Err(error),
        }
    };
    thread::scope(|scope| {
        let rival = thread::Builder::new().spawn_scoped(scope, || run(1))?;
        Ok(judge(store, path, [run(0), rival.join().expect("a store does not panic")]))
    })
}

fn judge(store: &Store, path: &str, outcomes: [Result<()>; RACERS]) -> Result<()> {
    let mut winners = Vec::new();
    for (racer, outcome) in outcomes.into_iter().enumerate() {
        match outcome {
            Ok(()) => winners.push(racer.to_string()),
            Err(Error::AlreadyExists(_)) => {}
            Err(error) => return Err(error),
        }
    }
    let content = store.get(path)?;
    let evidence = match winners.as_slice() {
        // The first writer's reply was lost, and its retry met its own object.
        [] => return Ok(()),
        [winner] if content == *winner => return Ok(()),
        [_] => "a create that was turned down replaced the one that succeeded",
        _ => "two racing creates of one object both succeeded",
    };
    Err(Error::refused(format!(
        "the conditional put of {} is not atomic: {evidence}. Two coordinators could both commit on such \
         a store; use one that enforces If-None-Match, or a folder",
        store.url()
    )))
}

impl Store {
    /// Races creates of fresh objects, and refuses a store that lets two of them succeed.
    pub fn check_atomic_create(&self) -> Result<()> {
        check(self, |path, content| self.create(path, content))
    }
}

#[cfg(test)]
mod tests {
    use lockstep_testkit::S3Server;

    use super::*;

    #[test]
    fn a_store_that_looks_and_then_writes_is_refused() {
        let server = S3Server::start();
        let store = Store::open_with(&server.new_bucket_url(), &server.env()).unwrap();
        let verdict = check(&store, |path, content| match store.head(path) {
            Ok(_) => Err(Error::already_exists(path)),
            Err(_) => store.put(path, content),
        });
        assert!(matches!(&verdict, Err(Error::Refused(why)) if why.contains("not atomic")), "{verdict:?}");
    }
}
