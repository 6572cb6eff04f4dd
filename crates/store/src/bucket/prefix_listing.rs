//! Listing the keys that begin with some text.
//!
//! `object_store` fails a whole page for one key that it cannot name, such as `a//b`. Such keys are therefore
//! [taken out](OddKeys::take_from) of the reply beneath the library, and the caller decides whether they matter.

use object_store::ObjectMeta;
use object_store::list::PaginatedListOptions;

use super::errors;
use super::odd_keys::OddKeys;
use super::remote::Remote;
use crate::Error;

/// Returns the objects whose keys begin with `prefix`, and the keys among them that name no object. No further page is asked
/// for once there are `most` objects.
pub(super) async fn list(
    folder: &Remote,
    prefix: &str,
    most: usize,
) -> Result<(Vec<ObjectMeta>, Vec<String>), Error> {
    let (mut objects, odd_keys, mut options) =
        (Vec::new(), OddKeys::default(), PaginatedListOptions::default());
    options.extensions.insert(odd_keys.clone());
    loop {
        let request =
            folder.client.pages.list_paginated(Some(prefix).filter(|it| !it.is_empty()), options.clone());
        let page = folder.ask(errors::LIST, request).await?;
        objects.extend(page.result.objects);
        options.page_token = page.page_token.filter(|token| !token.is_empty());
        if options.page_token.is_none() || objects.len() >= most {
            return Ok((objects, std::mem::take(&mut odd_keys.0.lock())));
        }
    }
}
