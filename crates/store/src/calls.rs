//! The calls to file systems that this process has under way.
//!
//! A call to a dead mount or disk never returns, and nothing can interrupt it. Another thread can only notice that the
//! oldest call stays the same. A request to a bucket has a time limit of its own.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;

/// The calls to stores that are folders.
pub static FOLDER_CALLS: Calls = Calls::new();

/// This holds the number of calls so far, and the place of each that has not returned, by its number.
#[derive(Default)]
pub struct Calls(Mutex<(u64, BTreeMap<u64, Arc<str>>)>);

/// A call is under way until this is dropped.
pub struct Call<'a> {
    calls: &'a Calls,
    number: u64,
}

impl Calls {
    pub const fn new() -> Calls {
        Calls(Mutex::new((0, BTreeMap::new())))
    }

    pub fn begin(&self, place: &Arc<str>) -> Call<'_> {
        let (count, under_way) = &mut *self.0.lock();
        *count += 1;
        under_way.insert(*count, place.clone());
        Call { calls: self, number: *count }
    }

    #[cfg(test)]
    pub(crate) fn places(&self) -> Vec<Arc<str>> {
        self.0.lock().1.values().cloned().collect()
    }

    /// Gives the number and the place of the call that has been under way for longest.
    pub fn oldest(&self) -> Option<(u64, Arc<str>)> {
        self.0.lock().1.first_key_value().map(|(&number, place)| (number, place.clone()))
    }
}

impl Drop for Call<'_> {
    fn drop(&mut self) {
        self.calls.0.lock().1.remove(&self.number);
    }
}

/// Begins a call to the store at this URL, if that is a folder.
pub fn begin_if_folder(url: &Arc<str>) -> Option<Call<'static>> {
    url.starts_with('/').then(|| FOLDER_CALLS.begin(url))
}
