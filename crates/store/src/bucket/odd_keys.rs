//! Lets a listing go on past keys that `object_store` cannot parse.

use std::sync::Arc;

use bytes::Bytes;
use object_store::client::{HttpError, HttpResponse};
use object_store::path::Path;
use parking_lot::Mutex;

/// The element of an object in a page, and that of its key: Amazon's and Google's, and then Azure's.
const ELEMENTS: [(&str, &str); 2] = [("Contents", "Key"), ("Blob", "Name")];

/// This travels in the extensions of the library's request.
#[derive(Clone, Default)]
pub(super) struct OddKeys(pub Arc<Mutex<Vec<String>>>);

impl OddKeys {
    pub async fn take_from(&self, reply: HttpResponse) -> Result<HttpResponse, HttpError> {
        let (head, body) = reply.into_parts();
        let body = body.bytes().await?;
        let page = str::from_utf8(&body).ok().map(|page| Bytes::from(self.sift(page)));
        Ok(HttpResponse::from_parts(head, page.unwrap_or(body).into()))
    }

    /// A key's own angle brackets are escaped, so every tag in the page is a real one.
    fn sift(&self, page: &str) -> String {
        let sift_elements = |page: String, (object, name): (&str, &str)| {
            let [start, end, key_start, key_end] =
                [format!("<{object}>"), format!("</{object}>"), format!("<{name}>"), format!("</{name}>")];
            let without_odd_key = |piece| {
                let (before, element) = str::rsplit_once(piece, &start)?;
                let key =
                    quick_xml::escape::unescape(element.split_once(&key_start)?.1.split_once(&key_end)?.0)
                        .ok()?;
                Path::parse(&key).err()?;
                self.0.lock().push(key.into_owned());
                Some(before)
            };
            page.split_inclusive(&end).map(|piece| without_odd_key(piece).unwrap_or(piece)).collect()
        };
        ELEMENTS.into_iter().fold(page.to_owned(), sift_elements)
    }
}
