//! Requests that `object_store` lacks. Each is made by rewriting one of its own on the way to the server.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use object_store::aws::{AwsAuthorizer, AwsCredentialProvider};
use object_store::azure::{AzureAuthorizer, AzureCredentialProvider};
use object_store::client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse};
use object_store::signer::Url;
use object_store::{Attribute, GetResult, HeaderValue};
use parking_lot::Mutex;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};

use crate::backend::Existing;

/// On Azure, how far the copy that makes this object has come. The library drops that header, so it is passed
/// up as metadata.
pub(super) fn copy_status(reply: &GetResult) -> Option<&str> {
    reply.attributes.get(&Attribute::Metadata("lockstepcopy".into())).map(AsRef::as_ref)
}

/// This travels in the extensions of the library's request.
#[derive(Clone)]
pub(super) struct PageRequest {
    pub(super) query: Vec<(&'static str, String)>,
    pub(super) credentials: AwsCredentialProvider,
    pub(super) reply: Arc<Mutex<Bytes>>,
}

impl PageRequest {
    /// Replaces the request's query, and its signature if it has one.
    pub async fn rewrite(&self, request: &mut HttpRequest) -> Result<(), HttpError> {
        let mut url = Url::parse(&request.uri().to_string()).map_err(unsendable)?;
        url.query_pairs_mut().clear().extend_pairs(&self.query);
        *request.uri_mut() = url.as_str().parse().map_err(unsendable)?;
        sign_again(request, &self.credentials, None).await
    }

    /// Keeps the body of a successful reply, and gives the library an empty listing in its place.
    pub async fn take_reply(&self, reply: HttpResponse) -> Result<HttpResponse, HttpError> {
        if !reply.status().is_success() {
            return Ok(reply);
        }
        let body = reply.into_body().bytes().await?;
        *self.reply.lock() = body;
        Ok(stand_in("<ListBucketResult/>"))
    }
}

/// Returns the region and the service for which a request to S3 is signed.
fn signed_scope(request: &HttpRequest) -> Option<(&str, &str)> {
    // The header ends its credential with `/REGION/SERVICE/aws4_request`, and has no later slash.
    let mut fields = request.headers().get("authorization")?.to_str().ok()?.rsplit('/').skip(1);
    let service = fields.next()?;
    Some((fields.next()?, service))
}

pub(super) fn signed_region(request: &HttpRequest) -> Option<&str> {
    Some(signed_scope(request)?.0)
}

/// Replaces the signature of a request to S3, if it has one. Its body must be the same as before.
pub(super) async fn sign_again(
    request: &mut HttpRequest,
    credentials: &AwsCredentialProvider,
    new_region: Option<&str>,
) -> Result<(), HttpError> {
    let Some((region, service)) = signed_scope(request) else { return Ok(()) };
    let (region, service) = (new_region.unwrap_or(region).to_owned(), service.to_owned());
    let headers = request.headers_mut();
    headers.remove("authorization");
    // On S3 Express the library signs with a session's keys, which it keeps to itself. That service also takes
    // the user's own keys, under another name.
    let service = if headers.remove("x-amz-s3session-token").is_some() { "s3express" } else { &service };
    // A body that is not signed has a word in place of its digest.
    let digest = headers.get("x-amz-content-sha256").and_then(|it| from_hex(it.to_str().ok()?));
    let credential = credentials.get_credential().await.map_err(unsendable)?;
    let authorizer = AwsAuthorizer::new(&credential, service, &region).with_sign_payload(digest.is_some());
    authorizer.try_authorize(request, digest.as_deref()).map_err(unsendable)
}

fn from_hex(digits: &str) -> Option<Vec<u8>> {
    (0..digits.len()).step_by(2).map(|at| u8::from_str_radix(digits.get(at..at + 2)?, 16).ok()).collect()
}

/// Of Azure's kinds of credentials, only the account's key signs the method and the headers.
async fn sign_again_for_azure(
    request: &mut HttpRequest,
    credentials: &AzureCredentialProvider,
) -> Result<(), HttpError> {
    let signature = request.headers().get("authorization").and_then(|it| it.to_str().ok());
    let account = signature.and_then(|it| Some(it.strip_prefix("SharedKey ")?.split_once(':')?.0.to_owned()));
    let Some(account) = account else { return Ok(()) };
    request.headers_mut().remove("authorization");
    let credential = credentials.get_credential().await.map_err(unsendable)?;
    AzureAuthorizer::new(&credential, &account).try_authorize(request).map_err(unsendable)
}

tokio::task_local! {
    static COMPLETION: Completion;
    static PIECE_COPY: PieceCopy;
}

/// What the library's completion of an upload has no option for. It takes no extensions either, so this travels with the task.
#[derive(Clone)]
pub(super) struct Completion {
    pub existing: Existing,
    /// Azure takes the write id with the completion, and the others at the beginning.
    pub azure: Option<(AzureCredentialProvider, String)>,
}

impl Completion {
    pub async fn amend<T>(self, request: impl Future<Output = T>) -> T {
        COMPLETION.scope(self, request).await
    }

    pub async fn rewrite(request: &mut HttpRequest) -> Result<(), HttpError> {
        let Ok(completion) = COMPLETION.try_get() else { return Ok(()) };
        // On S3 Express, the same task may also ask for a session.
        let names_upload = request.uri().query().is_some_and(|query| query.contains("uploadId="));
        if names_upload && matches!(completion.existing, Existing::Keep) {
            request.headers_mut().insert("if-none-match", HeaderValue::from_static("*"));
        }
        let Some((credentials, write_id)) = completion.azure else { return Ok(()) };
        request.headers_mut().insert("x-ms-meta-lockstepwrite", write_id.parse().map_err(unsendable)?);
        sign_again_for_azure(request, &credentials).await
    }
}

/// S3's UploadPartCopy, which is made from the upload of an empty piece. This travels with the task too.
#[derive(Clone)]
pub(super) struct PieceCopy {
    /// The bucket's name and the key, with a slash between them.
    pub source: String,
    pub credentials: AwsCredentialProvider,
}

impl PieceCopy {
    /// The fields of a receipt, and the headers in which an uploaded piece has them.
    const FIELDS: [(&str, &str); 3] = [
        ("ETag", "etag"),
        ("ChecksumSHA256", "x-amz-checksum-sha256"),
        ("ChecksumCRC64NVME", "x-amz-checksum-crc64nvme"),
    ];

    pub async fn amend<T>(self, request: impl Future<Output = T>) -> T {
        PIECE_COPY.scope(self, request).await
    }

    /// Returns whether the request has become such a copy.
    pub async fn rewrite(request: &mut HttpRequest) -> Result<bool, HttpError> {
        const ESCAPED: &AsciiSet =
            &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'.').remove(b'_').remove(b'~');
        let is_piece = request.uri().query().is_some_and(|query| query.contains("partNumber="));
        let Some(copy) = PIECE_COPY.try_get().ok().filter(|_| is_piece) else { return Ok(false) };
        let (source, headers) = (utf8_percent_encode(&copy.source, ESCAPED), request.headers_mut());
        headers.insert("x-amz-copy-source", source.to_string().parse().map_err(unsendable)?);
        // Those are the checksums of the empty body.
        Self::FIELDS.iter().for_each(|(_, header)| drop(headers.remove(*header)));
        sign_again(request, &copy.credentials, None).await.map(|()| true)
    }

    /// Moves the receipt from the body to the headers. A server may say 200 and then give up, or ignore the source.
    pub async fn take_reply(reply: HttpResponse) -> Result<HttpResponse, HttpError> {
        if !reply.status().is_success() {
            return Ok(reply);
        }
        let (mut head, body) = reply.into_parts();
        let body = body.bytes().await?;
        let fields: BTreeMap<String, String> = quick_xml::de::from_reader(&body[..]).unwrap_or_default();
        if !fields.contains_key("ETag") {
            let is_ignored = body.is_empty() && head.headers.contains_key("etag");
            head.status = if is_ignored { 501 } else { 500 }.try_into().expect("that is a status");
        }
        for (field, header) in Self::FIELDS {
            if let Some(value) = fields.get(field) {
                head.headers.insert(header, value.parse().map_err(unsendable)?);
            }
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

pub(super) fn unsendable(cause: impl std::error::Error + Send + Sync + 'static) -> HttpError {
    HttpError::new(HttpErrorKind::Unknown, cause)
}

pub(super) const NO_OBJECTS_TAG: &str = "\"00000000000000000000000000000000\"";

/// This travels in the extensions of the library's request.
#[derive(Clone)]
pub(super) struct Deletion {
    pub(super) s3_credentials: Option<AwsCredentialProvider>,
    pub(super) azure_credentials: Option<AzureCredentialProvider>,
    pub(super) generation: String,
}

impl Deletion {
    pub async fn rewrite(&self, request: &mut HttpRequest) -> Result<(), HttpError> {
        *request.method_mut() = "DELETE".parse().expect("that is a method");
        if let Some(credentials) = &self.s3_credentials {
            return sign_again(request, credentials, None).await;
        }
        let Some(credentials) = &self.azure_credentials else {
            request.headers_mut().remove("if-match");
            let generation = self.generation.parse().map_err(unsendable)?;
            request.headers_mut().insert("x-goog-if-generation-match", generation);
            return Ok(());
        };
        sign_again_for_azure(request, credentials).await
    }

    /// Gives the library the description of an empty object in place of a reply that succeeds.
    pub fn take_reply(reply: HttpResponse) -> HttpResponse {
        if reply.status().is_success() { stand_in("") } else { reply }
    }
}

/// Returns a reply that the library also accepts as an object with this content.
fn stand_in(content: &'static str) -> HttpResponse {
    let mut reply = HttpResponse::new(Bytes::from(content).into());
    reply.headers_mut().insert("content-length", content.len().into());
    for (name, value) in [("etag", NO_OBJECTS_TAG), ("last-modified", "Thu, 01 Jan 1970 00:00:00 GMT")] {
        reply.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    reply
}

#[cfg(test)]
mod tests {
    use object_store::StaticCredentialProvider;
    use object_store::aws::AwsCredential;

    use super::*;
    use crate::bucket::runtime::runtime;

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
