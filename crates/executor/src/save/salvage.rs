//! Saves what this member holds of a checkpoint after its attempt has been halted, on a thread of its own.
//!
//! It needs neither links nor the computing thread. Whatever fails is tried again, and the coordinator decides for how long.

use std::thread;
use std::time::Duration;

use lockstep_engine::{Error, Result};
use lockstep_protocol::{Attempt, Resources, SavedFile};
use lockstep_recovery::{Item, Next, Retry, SalvageUpload};
use lockstep_store::Pace;

use super::write::{snapshot_headers, write_bundle};
use crate::member::{Data, Line, Member, Need, State};
use crate::replicas;
use crate::storage::open_store;

/// The halted threads tell nobody when they let go of the states or of the permit.
const POLL_EVERY: Duration = Duration::from_millis(100);

struct Salvage<'a> {
    line: &'a Line,
    resources: &'a Resources,
    attempt: Attempt,
}

/// Returns once a newer attempt has begun.
pub fn salvage(line: &Line, resources: &Resources, attempt: Attempt) {
    let salvage = Salvage { line, resources, attempt };
    while let Some(upload) = salvage.wait_for(Member::poll_salvage) {
        salvage.save(&upload);
    }
}

impl Salvage<'_> {
    fn save(&self, upload: &SalvageUpload<Data>) {
        let Salvage { line, attempt, .. } = *self;
        let mut retry = line.drive(|member, now| member.begin_retry(now, Need::Background));
        while !self.has_dropped_damage(upload) {
            let why = match self.with_permit(|pace| self.write(upload, pace, &mut retry)) {
                Ok(file) => {
                    line.drive(|member, _| member.handle_salvaged(attempt, upload.id, file));
                    break;
                }
                Err(Error::Interrupted) => break,
                Err(Error::Unavailable(why)) => why,
                Err(Error::Trouble(trouble)) => format!("{trouble:?}"),
            };
            let was_shown = retry.is_shown();
            let pause = line.drive(|member, now| member.handle_outage(now, attempt, &mut retry, &why));
            if retry.is_shown() && !was_shown {
                tracing::warn!("will keep trying to save its part of the checkpoint: {why}");
            }
            thread::sleep(pause.mul_f64(0.5 + fastrand::f64()));
        }
        line.drive(|member, _| member.end_retry(attempt, retry));
    }

    fn has_dropped_damage(&self, SalvageUpload { id, states, .. }: &SalvageUpload<Data>) -> bool {
        let damaged = states.iter().filter(|(_, state)| matches!(state, State::Copy(it) if !it.is_sound()));
        let damaged = Vec::from_iter(damaged.map(|&(partition, _)| Item::State(*id, partition)));
        damaged.iter().copied().for_each(replicas::warn_of_damage);
        let is_spoilt =
            states.iter().any(|(_, state)| matches!(state, State::Snapshot(it) if it.is_spoilt()));
        if is_spoilt {
            tracing::warn!("this worker's own part of the checkpoint is damaged, and will not be saved");
        }
        self.line.drive(|member, _| member.handle_damage(&damaged));
        is_spoilt || !damaged.is_empty()
    }

    fn write(
        &self,
        SalvageUpload { path, states, .. }: &SalvageUpload<Data>,
        pace: Pace,
        retry: &mut Retry,
    ) -> Result<SavedFile> {
        let survey = self.line.state.lock().survey.clone();
        let survey = survey.ok_or_else(|| Error::Unavailable("its loading has yet to stop".into()))?;
        let (store, headers) = (open_store(self.resources)?, snapshot_headers(&states[0].1, &survey)?);
        let partitions = Vec::from_iter(states.iter().map(|&(id, _)| id));
        let goes_on = |_| match self.line.state.lock().member.progress().attempt == self.attempt {
            true => Ok(true),
            false => Err(Error::Interrupted),
        };
        let mut written = 0;
        let mut note_headway = |bytes: usize| {
            written += bytes as u64;
            self.line.drive(|member, now| member.handle_headway(now, self.attempt, retry, written));
        };
        note_headway(0);
        write_bundle(&store, path, pace, &headers, &partitions, goes_on, |nth, append| {
            replicas::read_state(&states[nth].1, states[nth].0, &mut |piece: &[u8]| {
                append(piece).map(|()| note_headway(piece.len()))
            })
        })
    }

    fn with_permit(&self, transfer: impl FnOnce(Pace) -> Result<SavedFile>) -> Result<SavedFile> {
        let permit = self.wait_for(Member::poll_salvage_permit).ok_or(Error::Interrupted)?;
        let result = transfer(Pace::new(permit.bytes_per_second));
        let bytes = result.as_ref().map_or(0, |file| file.bytes);
        self.line.drive(|member, _| member.release_salvage_permit(self.attempt, bytes));
        result
    }

    fn wait_for<T>(&self, poll: impl Fn(&mut Member, Attempt) -> Next<T>) -> Option<T> {
        let mut state = self.line.state.lock();
        loop {
            let next = poll(&mut state.member, self.attempt);
            self.line.report_if_urgent(&state);
            match next {
                Next::Run(work) => return Some(work),
                Next::Wait(_) => _ = self.line.heard.wait_for(&mut state, POLL_EVERY),
                Next::Over => return None,
            }
        }
    }
}
