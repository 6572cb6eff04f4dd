//! Announcing a copy into an output, where nothing can recall it.
//!
//! An announcement is a small file beside the output's claims, and no job takes an output that has one.
//!
//! Invariant: it is written before its copy is sent, and deleted only once the provider has answered every try at that copy.
//! A copy reads its source before the staging is deleted, and the next job looks for announcements after that. So that job
//! finds the announcement of every copy that may still land, whichever process has sent it.

use std::time::Duration;

use object_store::path::Path;
use tokio::time::{sleep, timeout};

use super::lateness::LATEST_REQUEST;
use super::remote::{Remote, new_write_id};
use super::unanswered;
use crate::Result;
use crate::backend::Existing;
use crate::claims::ANNOUNCEMENT_PREFIX;

const FIRST_PAUSE: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub(super) struct Announcement(Remote);

impl Announcement {
    /// `claims` is the key of the folder beside the output.
    pub async fn make(claims: &str, target: &Remote) -> Result<Announcement> {
        let key = format!("{claims}/{ANNOUNCEMENT_PREFIX}{}", new_write_id());
        let key = Path::parse(key).expect("the folder is that of another key");
        let file = Remote { key, url: format!("the announcement of {}", target.url), ..target.clone() };
        let content = format!("A copy to {} has been sent, and has not been answered.\n", target.url);
        let outcome = file.put(content.into(), Existing::Replace).await;
        let announcement = Announcement(file);
        match outcome {
            Ok(()) => Ok(announcement),
            Err(error) => {
                announcement.withdraw_later();
                Err(error)
            }
        }
    }

    /// Sends the copy, and goes on listening for its answer after the caller has given up.
    pub async fn cover(
        self,
        copy: impl Future<Output = object_store::Result<()>> + Send + 'static,
    ) -> object_store::Result<()> {
        let task = tokio::spawn(async move {
            let (outcome, unanswered) = unanswered::count(copy).await;
            if unanswered > 0 {
                tracing::warn!("{} stays, since a try at that copy has had no answer", self.0.url);
            } else if self.0.delete().await.is_err() {
                self.withdraw_later();
            }
            outcome
        });
        task.await.expect("a copy does not panic")
    }

    fn withdraw_later(self) {
        tokio::spawn(timeout(LATEST_REQUEST, async move {
            let mut pause = FIRST_PAUSE;
            while self.0.delete().await.is_err() {
                sleep(pause).await;
                pause *= 2;
            }
        }));
    }
}
