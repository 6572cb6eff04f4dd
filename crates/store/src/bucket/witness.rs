//! Showing on S3 that a job may be completing an upload.
//!
//! A listing does not show who began an upload. So an upload is completed only beside a *witness*: an empty upload that has its
//! tag in a hidden name, and that was begun while the upload's source still existed. Whoever comes later aborts the uploads that
//! have a witness, and can leave all others alone.
//!
//! Witnesses also decide a race, which the condition on a completion does not do on every server. They are the flags of Dekker's
//! algorithm: each racer raises its own, and goes on only if it then sees no other.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use object_store::Attributes;
use object_store::list::PaginatedListOptions;
use parking_lot::Mutex;

use super::errors::LIST;
use super::hedge::Work;
use super::lateness::Remedy;
use super::multipart::{Multipart, tag};
use super::remote::{Remote, new_write_id};
use super::upload_listing;
use crate::Result;
use crate::outputs::WITNESS_PREFIX;

/// A racer that sees another steps back for a random time of up to this, and twice as long each further time.
const FIRST_PAUSE: Duration = Duration::from_millis(100);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// A racer whose witness has stood for this long has its upload aborted. That costs it only another try.
const LONGEST_TURN: Duration = Duration::from_secs(2);

/// The ids of the witnesses that this process has begun, by those of their uploads, so that all tries share one.
static WITNESSES: Mutex<BTreeMap<String, String>> = Mutex::new(BTreeMap::new());

pub(super) struct Witness<'a> {
    pub upload: &'a Multipart,
    /// The staged file or record without which the upload may not be completed.
    pub source: &'a Remote,
    place: Remote,
}

impl<'a> Witness<'a> {
    pub fn of(upload: &'a Multipart, source: &'a Remote) -> Witness<'a> {
        Witness { upload, source, place: place_of(&upload.target, &upload.id) }
    }

    pub fn stands(&self) -> bool {
        WITNESSES.lock().contains_key(&self.upload.id)
    }

    /// It stays after a try that has failed, since that completion may still reach the server.
    pub async fn summon(&self) -> Result<()> {
        if self.stands() {
            return Ok(());
        }
        // Unlike any other upload, a witness is known by its name.
        let begun = self.place.begin_upload(new_write_id(), Attributes::new(), Remedy::Repeat.if_swept());
        let id = begun.await?.keep().id;
        if let Err(error) = self.source.head().await {
            let _the_jobs_end_tries_again = self.place.abort_upload(&id).await;
            return Err(error);
        }
        WITNESSES.lock().insert(self.upload.id.clone(), id);
        Ok(())
    }

    pub async fn dismiss(&self) {
        let id = WITNESSES.lock().remove(&self.upload.id);
        if let Some(id) = id {
            let _the_jobs_end_tries_again = self.place.abort_upload(&id).await;
        }
    }

    /// Returns once no other upload to the same key can be completed without this one's being seen. Only the first file of a
    /// folder is contested, so any later one has its turn at once.
    pub async fn await_turn(&self) -> Result<()> {
        let (target, mut pause, mut first_seen) = (&self.upload.target, FIRST_PAUSE, BTreeMap::new());
        let (follows, summoned) = tokio::join!(follows_a_file(target), self.summon());
        summoned?;
        if follows {
            return Ok(());
        }
        loop {
            let rivals = self.rivals().await?;
            if rivals.is_empty() {
                return Ok(());
            }
            self.dismiss().await;
            tokio::time::sleep(pause.mul_f64(fastrand::f64())).await;
            pause = LONGEST_PAUSE.min(pause * 2);
            // This fails once a rival has won. A server that crashed just then may still list that upload, which must stay.
            self.upload.version_in_place().await?;
            for (upload_id, witness_id) in rivals {
                if first_seen.entry(witness_id).or_insert_with(Instant::now).elapsed() > LONGEST_TURN {
                    target.abort_upload(&upload_id).await?;
                }
            }
            self.summon().await?;
        }
    }

    /// Returns the ids of the other uploads to the same key that have a witness, and those of their witnesses.
    async fn rivals(&self) -> Result<Vec<(String, String)>> {
        let target = &self.upload.target;
        let uploads = upload_listing::beside(target).await?;
        let others =
            uploads.iter().filter(|it| it.key == target.key.as_ref() && it.upload_id != self.upload.id);
        let with_witness = |id: &String| {
            let place = place_of(target, id);
            Some((id.clone(), uploads.iter().find(|it| it.key == place.key.as_ref())?.upload_id.clone()))
        };
        Ok(others.filter_map(|it| with_witness(&it.upload_id)).collect())
    }
}

fn place_of(target: &Remote, upload_id: &str) -> Remote {
    target.sibling(format!("{WITNESS_PREFIX}{}", tag(upload_id)))
}

/// Whether the folder of this key is known to hold a visible file.
async fn follows_a_file(target: &Remote) -> bool {
    let folder = upload_listing::folder_of(target);
    let options = PaginatedListOptions { max_keys: Some(1), ..PaginatedListOptions::default() };
    let list = || target.client.pages.list_paginated(Some(folder), options.clone());
    let is_visible = |key: &str| key.strip_prefix(folder).is_some_and(|name| !name.starts_with('.'));
    let page = target.ask(LIST, Work::List, list).await;
    page.is_ok_and(|page| page.result.objects.iter().any(|it| is_visible(it.location.as_ref())))
}
