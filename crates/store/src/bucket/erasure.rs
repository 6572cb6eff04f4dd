//! Deleting an object so that a caller who sleeps cannot delete a later one of its name.
//!
//! A deletion can be limited to one version, but on S3 objects of equal content have equal versions. So the object is first
//! replaced by a copy of an *eraser*, whose content is unique, and no such copy can be made once the eraser is gone.
//!
//! `object_store` has no conditional deletion, so a HEAD request is [rewritten](Deletion::rewrite) beneath it.

use object_store::{GetOptions, ObjectStoreExt};

use super::copy;
use super::errors::ignore_absence;
use super::hedge::Work;
use super::remote::Remote;
use super::rewrites::{Deletion, NO_OBJECTS_TAG, copy_status};
use crate::backend::Existing;
use crate::{Error, Result};

const NO_OBJECTS_GENERATION: &str = "1";

pub(super) async fn erase(eraser: &Remote, target: &Remote) -> Result<()> {
    let content = eraser.get().await?;
    match delete_version(eraser, NO_OBJECTS_TAG, NO_OBJECTS_GENERATION).await {
        Err(Error::AlreadyExists(_)) => {}
        Ok(()) => {
            return Err(Error::Corrupt(format!(
                "{} cannot be removed safely, since its server ignores the condition on a deletion",
                target.url
            )));
        }
        Err(error) => return Err(error),
    }
    copy::send("replace", eraser, &eraser.head().await?, target, Existing::Replace).await?;
    let reply = target.ask(super::errors::READ, Work::Look, || target.client.api.get(&target.key)).await?;
    let (meta, mut found) = (reply.meta.clone(), Vec::new());
    if meta.size == content.len() as u64 && copy_status(&reply) != Some("pending") {
        target.append_body(reply, &mut found).await?;
    }
    if found != content {
        return Err(Error::unavailable(format!("the server has not finished replacing {}", target.url)));
    }
    let (tag, generation) = (meta.e_tag.as_deref(), meta.version.as_deref());
    let (tag, generation) = (tag.unwrap_or(NO_OBJECTS_TAG), generation.unwrap_or(NO_OBJECTS_GENERATION));
    ignore_absence(delete_version(target, tag, generation).await)
}

/// Another version gives [`Error::AlreadyExists`]. Google goes by the generation, and the others by the ETag.
async fn delete_version(object: &Remote, tag: &str, generation: &str) -> Result<()> {
    let mut options = GetOptions { head: true, if_match: Some(tag.to_owned()), ..GetOptions::default() };
    options.extensions.insert(Deletion {
        s3_credentials: object.client.s3.as_ref().map(|s3| s3.credentials().clone()),
        azure_credentials: object.client.azure_credentials.clone(),
        generation: generation.to_owned(),
    });
    let delete = || object.client.api.get_opts(&object.key, options.clone());
    object.ask("delete", Work::Delete { keys: 1 }, delete).await.map(drop)
}
