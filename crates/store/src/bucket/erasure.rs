//! Deleting an object so that a caller who sleeps cannot delete a later one of its name.
//!
//! A deletion can be limited to one version, but on S3 objects of equal content have equal versions. So the object is first
//! replaced by a copy of an *eraser*, whose content is unique, and no such copy can be made once the eraser is gone.
//!
//! `object_store` has no conditional deletion, so a HEAD request is [rewritten](Deletion::rewrite) beneath it.

use std::sync::Arc;

use bytes::Bytes;
use object_store::azure::AzureAuthorizer;
use object_store::client::{HttpError, HttpRequest, HttpResponse};
use object_store::{GetOptions, ObjectStoreExt};

use super::client::Client;
use super::ignore_absence;
use super::manners::copy_status;
use super::remote::{Remote, Work};
use super::upload_listing::{sign_again, unsendable};
use crate::{Error, Result};

const NO_OBJECTS_TAG: &str = "\"00000000000000000000000000000000\"";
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
    let copy = target.client.api.copy(&eraser.key, &target.key);
    target.ask_for(Work::OnServer { bytes: 0 }, "replace", copy).await?;
    let reply = target.ask(super::errors::READ, target.client.api.get(&target.key)).await?;
    let (meta, mut found) = (reply.meta.clone(), Vec::new());
    if meta.size == content.len() as u64 && copy_status(&reply) != Some("pending") {
        target.append_body(reply, &mut found).await?;
    }
    if found != content {
        return Err(Error::Unavailable(format!("the server has not finished replacing {}", target.url)));
    }
    let (tag, generation) = (meta.e_tag.as_deref(), meta.version.as_deref());
    let (tag, generation) = (tag.unwrap_or(NO_OBJECTS_TAG), generation.unwrap_or(NO_OBJECTS_GENERATION));
    ignore_absence(delete_version(target, tag, generation).await)
}

/// Another version gives [`Error::AlreadyExists`]. Google goes by the generation, and the others by the ETag.
async fn delete_version(object: &Remote, tag: &str, generation: &str) -> Result<()> {
    let mut options = GetOptions { head: true, if_match: Some(tag.to_owned()), ..GetOptions::default() };
    options.extensions.insert(Deletion { client: object.client.clone(), generation: generation.to_owned() });
    object.ask("delete", object.client.api.get_opts(&object.key, options)).await.map(drop)
}

/// This travels in the extensions of the library's request.
#[derive(Clone)]
pub(super) struct Deletion {
    client: Arc<Client>,
    generation: String,
}

impl Deletion {
    pub async fn rewrite(&self, request: &mut HttpRequest) -> std::result::Result<(), HttpError> {
        *request.method_mut() = "DELETE".parse().expect("that is a method");
        if let Some(s3) = &self.client.s3 {
            return sign_again(request, s3.credentials()).await;
        }
        let Some(credentials) = &self.client.azure_credentials else {
            request.headers_mut().remove("if-match");
            let generation = self.generation.parse().map_err(unsendable)?;
            request.headers_mut().insert("x-goog-if-generation-match", generation);
            return Ok(());
        };
        // Of Azure's kinds of credentials, only the account's key signs the method.
        let signature = request.headers().get("authorization").and_then(|it| it.to_str().ok());
        let account =
            signature.and_then(|it| Some(it.strip_prefix("SharedKey ")?.split_once(':')?.0.to_owned()));
        let Some(account) = account else { return Ok(()) };
        request.headers_mut().remove("authorization");
        let credential = credentials.get_credential().await.map_err(unsendable)?;
        AzureAuthorizer::new(&credential, &account).try_authorize(request).map_err(unsendable)
    }

    /// Gives the library the description of an empty object in place of a reply that succeeds.
    pub fn take_reply(reply: HttpResponse) -> HttpResponse {
        if !reply.status().is_success() {
            return reply;
        }
        let mut description = HttpResponse::new(Bytes::new().into());
        let date = "Thu, 01 Jan 1970 00:00:00 GMT";
        for (name, value) in [("content-length", "0"), ("etag", NO_OBJECTS_TAG), ("last-modified", date)] {
            description.headers_mut().insert(name, object_store::HeaderValue::from_static(value));
        }
        description
    }
}
