//! The asynchronous runtime on which all of a process's requests to buckets run.

use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};

use crate::{Error, Result};

pub(super) static RUNTIME: Mutex<Option<&Runtime>> = Mutex::new(None);

/// A lack of threads counts as an outage, and the next request tries again.
pub(super) fn runtime() -> Result<&'static Runtime> {
    let mut started = RUNTIME.lock();
    if let Some(runtime) = *started {
        return Ok(runtime);
    }
    let built = Builder::new_multi_thread().worker_threads(2).thread_name("store").enable_all().build();
    let runtime = built.map_err(|error| Error::unavailable(crate::no_thread(error).to_string()))?;
    Ok(started.insert(Box::leak(Box::new(runtime))))
}
