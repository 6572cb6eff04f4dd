//! Listing the keys that begin with some text.
//!
//! `object_store` fails a whole page for one key that it cannot name, such as `a//b`. Such keys are therefore
//! [taken out](OddKeys::take_from) of the reply beneath the library, and the caller decides whether they matter.

use object_store::ObjectMeta;
use object_store::list::PaginatedListOptions;

use super::errors;
use super::hedge::Work;
use super::odd_keys::OddKeys;
use super::remote::Remote;
use crate::Error;

pub(super) const NO_OFFSET: (&str, bool) = ("", false);

/// Returns the objects whose keys begin with `prefix`, and the keys among them that name no object. No further page is asked
/// for once there are `most` objects. It leaves out the keys up to `offset`, which it asks the server to skip if that `can_skip`.
pub(super) async fn list(
    folder: &Remote,
    prefix: &str,
    (offset, can_skip): (&str, bool),
    most: usize,
) -> Result<(Vec<ObjectMeta>, Vec<String>), Error> {
    let (mut objects, mut odd_keys, mut options) = (Vec::new(), Vec::new(), PaginatedListOptions::default());
    options.offset = can_skip.then(|| offset.to_owned());
    loop {
        let request = || async {
            let (mut options, odd_keys) = (options.clone(), OddKeys::default());
            options.extensions.insert(odd_keys.clone());
            let page =
                folder.client.pages.list_paginated(Some(prefix).filter(|it| !it.is_empty()), options).await?;
            Ok((page, std::mem::take(&mut *odd_keys.0.lock())))
        };
        let (page, odd_keys_in_page) = folder.ask(errors::LIST, Work::List, request).await?;
        odd_keys.extend(odd_keys_in_page);
        objects.extend(page.result.objects.into_iter().filter(|it| it.location.as_ref() > offset));
        options.page_token = page.page_token.filter(|token| !token.is_empty());
        if options.page_token.is_none() || objects.len() >= most {
            return Ok((objects, odd_keys));
        }
    }
}
