//! S3's ListMultipartUploads and ListParts, which `object_store` lacks.
//!
//! The library is asked to list or read objects, and that request is [rewritten](PageRequest::rewrite) beneath it. So the
//! endpoint, the region, the credentials, the retries and the errors are those of every other request.

use std::sync::Arc;

use object_store::GetOptions;
use object_store::aws::AmazonS3;
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::hedge::Work;
use super::remote::Remote;
use super::rewrites::PageRequest;
use crate::Error;

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(super) struct Listed {
    pub key: String,
    pub upload_id: String,
}

/// The root element is checked, because a server that does not know the request may list objects instead.
#[derive(Deserialize)]
enum Reply {
    ListMultipartUploadsResult(Page),
}

#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Page {
    upload: Vec<Listed>,
    is_truncated: bool,
    next_key_marker: String,
    next_upload_id_marker: String,
}

/// Lists the incomplete uploads whose keys start with `prefix`. That must be empty or end in `/`, as S3's directory
/// buckets take no other.
pub(super) async fn list(s3: &AmazonS3, folder: &Remote, prefix: &str) -> Result<Vec<Listed>, Error> {
    let (mut uploads, mut markers) = (Vec::new(), Vec::new());
    loop {
        let query =
            [("uploads", String::new()), ("prefix", prefix.to_owned())].into_iter().chain(markers.clone());
        let request = PageRequest {
            query: query.collect(),
            credentials: s3.credentials().clone(),
            reply: Arc::default(),
        };
        let mut options = PaginatedListOptions::default();
        options.extensions.insert(request.clone());
        folder.ask("list the uploads in", Work::List, || s3.list_paginated(None, options.clone())).await?;
        let Reply::ListMultipartUploadsResult(page) = quick_xml::de::from_reader(&request.reply.lock()[..])
            .map_err(|error| {
            Error::refused(format!("cannot list the uploads in {}: {error}", folder.url))
        })?;
        uploads.extend(page.upload);
        if !page.is_truncated {
            return Ok(uploads);
        }
        // A directory bucket gives no marker of the second kind, and refuses even an empty one.
        let mut next = vec![("key-marker", page.next_key_marker)];
        next.extend(Some(("upload-id-marker", page.next_upload_id_marker)).filter(|(_, it)| !it.is_empty()));
        if next == markers {
            let url = &folder.url;
            return Err(Error::refused(format!(
                "cannot list the uploads in {url}: the server gives one page for ever"
            )));
        }
        markers = next;
    }
}

/// Returns the ids of the incomplete uploads to this very key.
pub(super) async fn ids_at(target: &Remote) -> Result<Vec<String>, Error> {
    let uploads = beside(target).await?.into_iter();
    Ok(uploads.filter(|upload| upload.key == target.key.as_ref()).map(|upload| upload.upload_id).collect())
}

/// Lists the incomplete uploads in the folder of this key.
pub(super) async fn beside(target: &Remote) -> Result<Vec<Listed>, Error> {
    let Some(s3) = &target.client.s3 else { return Ok(Vec::new()) };
    list(s3, target, folder_of(target)).await
}

/// Returns the key up to its last slash.
pub(super) fn folder_of(target: &Remote) -> &str {
    let key = target.key.as_ref();
    &key[..key.rfind('/').map_or(0, |slash| slash + 1)]
}

pub(super) async fn has_pieces(target: &Remote, id: &str) -> Result<bool, Error> {
    #[derive(Deserialize)]
    enum Reply {
        ListPartsResult {
            #[serde(default, rename = "Part")]
            pieces: Vec<IgnoredAny>,
        },
    }
    let credentials = target.client.s3.as_ref().expect("only S3 lists uploads").credentials().clone();
    let request =
        PageRequest { query: vec![("uploadId", id.to_owned())], credentials, reply: Arc::default() };
    let mut options = GetOptions::default();
    options.extensions.insert(request.clone());
    let get = || target.client.api.get_opts(&target.key, options.clone());
    target.ask("list the pieces of", Work::List, get).await?;
    let Reply::ListPartsResult { pieces } = quick_xml::de::from_reader(&request.reply.lock()[..])
        .map_err(|error| Error::refused(format!("cannot list the pieces of {}: {error}", target.url)))?;
    Ok(!pieces.is_empty())
}
