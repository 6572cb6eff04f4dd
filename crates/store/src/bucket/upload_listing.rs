//! S3's ListMultipartUploads, which `object_store` lacks.
//!
//! The library is asked to list objects, and that request is [rewritten](PageRequest::rewrite) beneath it. So the
//! endpoint, the region, the credentials, the retries and the errors are those of every other request.

use std::sync::Arc;

use bytes::Bytes;
use object_store::aws::{AmazonS3, AwsAuthorizer, AwsCredentialProvider};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::signer::Url;
use parking_lot::Mutex;
use serde::Deserialize;

use super::remote::Remote;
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
        folder.ask("list the uploads in", s3.list_paginated(None, options)).await?;
        let Reply::ListMultipartUploadsResult(page) = quick_xml::de::from_reader(&request.reply.lock()[..])
            .map_err(|error| {
            Error::Refused(format!("cannot list the uploads in {}: {error}", folder.url))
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
            return Err(Error::Refused(format!(
                "cannot list the uploads in {url}: the server gives one page for ever"
            )));
        }
        markers = next;
    }
}

/// This travels in the extensions of the library's request.
#[derive(Clone)]
pub(super) struct PageRequest {
    query: Vec<(&'static str, String)>,
    credentials: AwsCredentialProvider,
    reply: Arc<Mutex<Bytes>>,
}

impl PageRequest {
    /// Replaces the request's query, and its signature if it has one.
    pub async fn rewrite(&self, request: &mut HttpRequest) -> Result<(), HttpError> {
        let mut url = Url::parse(&request.uri().to_string()).map_err(unsendable)?;
        url.query_pairs_mut().clear().extend_pairs(&self.query);
        *request.uri_mut() = url.as_str().parse().map_err(unsendable)?;
        sign_again(request, &self.credentials).await
    }

    /// Keeps the body of a successful reply, and gives the library an empty listing in its place.
    pub async fn take_reply(&self, reply: HttpResponse) -> Result<HttpResponse, HttpError> {
        if !reply.status().is_success() {
            return Ok(reply);
        }
        let body = reply.into_body().bytes().await?;
        *self.reply.lock() = body;
        Ok(HttpResponse::new(Bytes::from("<ListBucketResult/>").into()))
    }
}

/// Replaces the signature of a request to S3, if it has one.
pub(super) async fn sign_again(
    request: &mut HttpRequest,
    credentials: &AwsCredentialProvider,
) -> Result<(), HttpError> {
    // The header ends its credential with `/REGION/SERVICE/aws4_request`, and has no later slash.
    if let Some(signature) = request.headers_mut().remove("authorization")
        && let [.., region, service, _] =
            Vec::from_iter(signature.to_str().map_err(unsendable)?.split('/'))[..]
    {
        // On S3 Express the library signs with a session's keys, which it keeps to itself. That service also takes
        // the user's own keys, under another name.
        let is_express = request.headers_mut().remove("x-amz-s3session-token").is_some();
        let service = if is_express { "s3express" } else { service };
        let credential = credentials.get_credential().await.map_err(unsendable)?;
        AwsAuthorizer::new(&credential, service, region).try_authorize(request, None).map_err(unsendable)?;
    }
    Ok(())
}

pub(super) fn unsendable(cause: impl std::error::Error + Send + Sync + 'static) -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, cause)
}

#[cfg(test)]
mod tests {
    use object_store::StaticCredentialProvider;
    use object_store::aws::AwsCredential;

    use super::*;
    use crate::bucket::runtime;

    #[test]
    fn a_listing_on_s3_express_is_not_sent_with_one_keys_token_and_anothers_signature() {
        let own = AwsCredential { key_id: "own".into(), secret_key: "secret".into(), token: None };
        let credentials = Arc::new(StaticCredentialProvider::new(own));
        let page = PageRequest { query: Vec::new(), credentials, reply: Arc::default() };
        let mut request = HttpRequest::new(Bytes::new().into());
        *request.uri_mut() = "https://bucket.example/".parse().unwrap();
        let signature = "AWS4-HMAC-SHA256 Credential=session/20260101/north/s3/aws4_request, Signature=0";
        request.headers_mut().insert("authorization", signature.parse().unwrap());
        request.headers_mut().insert("x-amz-s3session-token", "token".parse().unwrap());
        runtime().unwrap().block_on(page.rewrite(&mut request)).unwrap();
        let signature = request.headers()["authorization"].to_str().unwrap();
        assert!(
            signature.contains("Credential=own/") && signature.contains("/north/s3express/"),
            "{signature}"
        );
        assert!(!request.headers().contains_key("x-amz-s3session-token"));
    }
}
