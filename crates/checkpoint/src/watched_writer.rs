//! Writes to the store on another thread, so that a mount which hangs gives an error. Another worker can then take the upload over.

use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use lockstep_store::{Store, start_thread};

/// A call to a folder is given up after this time, plus what its bytes take at [`SLOWEST_BYTES_PER_SECOND`].
const CALL_TIMEOUT: Duration = Duration::from_secs(15);
const SLOWEST_BYTES_PER_SECOND: f64 = 1e6;

/// Dropping it abandons the object, unless the call to finish that is under way.
pub struct WatchedWriter {
    store: Store,
    /// `None` finishes the object.
    pieces: Sender<Option<Vec<u8>>>,
    /// Each call gives one. The last has the object's size.
    outcomes: Receiver<lockstep_store::Result<u64>>,
}

impl WatchedWriter {
    pub fn create(store: &Store, path: &str) -> Result<WatchedWriter, String> {
        let ((pieces, to_write), (done, outcomes)) = (mpsc::channel::<Option<Vec<u8>>>(), mpsc::channel());
        let (own_store, path) = (store.clone(), path.to_owned());
        let write = move || {
            let write_all = || {
                let mut writer = own_store.writer(&path)?;
                while done.send(Ok(0)).is_ok() {
                    match to_write.recv() {
                        Ok(Some(piece)) => writer.write(&piece)?,
                        Ok(None) => return writer.finish(),
                        Err(_abandoned) => break,
                    }
                }
                Ok(0)
            };
            done.send(write_all()).ok();
        };
        start_thread("upload", write).map_err(|error| error.to_string())?;
        let writer = WatchedWriter { store: store.clone(), pieces, outcomes };
        writer.wait(0).map(|_| writer)
    }

    pub fn write(&mut self, piece: Vec<u8>) -> Result<(), String> {
        let bytes = piece.len() as u64;
        self.pieces.send(Some(piece)).ok();
        self.wait(bytes).map(drop)
    }

    /// Finishing may have to sync all of the object's `bytes`.
    pub fn finish(self, bytes: u64) -> Result<u64, String> {
        self.pieces.send(None).ok();
        self.wait(bytes)
    }

    fn wait(&self, bytes: u64) -> Result<u64, String> {
        let timeout = match self.store.is_local() {
            true => CALL_TIMEOUT + Duration::from_secs_f64(bytes as f64 / SLOWEST_BYTES_PER_SECOND),
            // A request to a bucket has a time limit of its own.
            false => Duration::MAX,
        };
        let outcome =
            self.outcomes.recv_timeout(timeout).map_err(|_| format!("{} does not answer", self.store.url()));
        outcome?.map_err(|error| error.to_string())
    }
}
