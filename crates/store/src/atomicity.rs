//! The start-up check that a store's create is atomic.
//!
//! Some S3 servers ignore `If-None-Match`, and others look for the object and then write it without a
//! lock. On either, two coordinators could both write the same log entry. A race can only ever prove
//! a store wrong, but the second kind has a window as long as a write, which a race hits easily.

use std::hash::{BuildHasher, RandomState};
use std::sync::Barrier;
use std::thread;

use bytes::Bytes;

use crate::{Error, Result, Store};

const RACERS: usize = 16;
/// The first round also opens the connections, which spreads its requests out; later ones are tight.
const ROUNDS: usize = 4;

/// Checks `create`, which writes to `store`.
pub(crate) fn check(store: &Store, create: impl Fn(&str, Bytes) -> Result<()> + Sync) -> Result<()> {
    let nonce = RandomState::new().hash_one(std::process::id());
    for round in 0..ROUNDS {
        let path = format!(".lockstep-race-{nonce:016x}-{round}");
        let outcomes = race(|racer| create(&path, racer.to_string().into()));
        match judge(store, &path, outcomes) {
            // Cleaning up would only wait for the same outage again.
            Err(outage @ Error::Unavailable(_)) => return Err(outage),
            verdict => verdict.and(store.delete(&path))?,
        }
    }
    Ok(())
}

fn race(run: impl Fn(usize) -> Result<()> + Sync) -> Vec<Result<()>> {
    let start = Barrier::new(RACERS);
    let run_with_the_others = &|racer| {
        start.wait();
        run(racer)
    };
    thread::scope(|scope| {
        let racers: Vec<_> = (0..RACERS).map(|i| scope.spawn(move || run_with_the_others(i))).collect();
        racers.into_iter().map(|racer| racer.join().expect("a create does not panic")).collect()
    })
}

fn judge(store: &Store, path: &str, outcomes: Vec<Result<()>>) -> Result<()> {
    let refuse = |evidence: String| {
        Err(Error::Refused(format!(
            "the conditional put of {} is not atomic: {evidence}. Two coordinators could both commit on \
             such a store; use one that enforces If-None-Match, or a folder",
            store.url()
        )))
    };
    let winners: Vec<usize> = (0..RACERS).filter(|&racer| outcomes[racer].is_ok()).collect();
    if winners.len() > 1 {
        return refuse(format!("{} of {RACERS} racing creates of one object succeeded", winners.len()));
    }
    for outcome in outcomes {
        if !matches!(outcome, Err(Error::AlreadyExists(_))) {
            outcome?;
        }
    }
    // There is no winner if the first writer's reply was lost and its retry met its own object.
    let content = store.get(path)?;
    match winners.first() {
        Some(winner) if content != winner.to_string() => {
            refuse("a create that was turned down replaced the one that succeeded".to_owned())
        }
        _ => Ok(()),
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
