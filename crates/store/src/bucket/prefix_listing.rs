//! Listing the keys that begin with some text.
//!
//! `object_store` fails a whole page for one key that it cannot name, such as `a//b`. Such keys are therefore
//! [taken out](OddKeys::take_from) of the reply beneath the library, and the caller decides whether they matter.

use std::sync::Arc;

use bytes::Bytes;
use object_store::ObjectMeta;
use object_store::client::{HttpError, HttpResponse};
use object_store::list::PaginatedListOptions;
use object_store::path::Path;
use parking_lot::Mutex;

use super::errors;
use super::remote::Remote;
use crate::Error;

/// The element of an object in a page, and that of its key: Amazon's and Google's, and then Azure's.
const ELEMENTS: [(&str, &str); 2] = [("Contents", "Key"), ("Blob", "Name")];

/// Returns the objects whose keys begin with `prefix`, and the keys among them that name no object.
pub(super) async fn list(folder: &Remote, prefix: &str) -> Result<(Vec<ObjectMeta>, Vec<String>), Error> {
    let (mut objects, odd_keys, mut options) =
        (Vec::new(), OddKeys::default(), PaginatedListOptions::default());
    options.extensions.insert(odd_keys.clone());
    loop {
        let request =
            folder.client.pages.list_paginated(Some(prefix).filter(|it| !it.is_empty()), options.clone());
        let page = folder.ask(errors::LIST, request).await?;
        objects.extend(page.result.objects);
        options.page_token = page.page_token.filter(|token| !token.is_empty());
        if options.page_token.is_none() {
            return Ok((objects, std::mem::take(&mut odd_keys.0.lock())));
        }
    }
}

/// This travels in the extensions of the library's request.
#[derive(Clone, Default)]
pub(super) struct OddKeys(Arc<Mutex<Vec<String>>>);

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
