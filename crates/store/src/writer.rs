//! Streaming an object into a store.
//!
//! Invariant: after one write fails, every later call fails too, so an object never has a gap.

use std::io;
use std::sync::Arc;

use crate::backend::Upload;
use crate::{Error, Result, calls};

/// Writes one object in bounded memory. It is invisible until finished, and abandoned if dropped.
pub struct Writer {
    upload: Result<Box<dyn Upload>>,
    written_bytes: u64,
    store_url: Arc<str>,
}

impl Writer {
    pub(crate) fn new(upload: Box<dyn Upload>, store_url: Arc<str>) -> Writer {
        Writer { upload: Ok(upload), written_bytes: 0, store_url }
    }

    /// Appends all of `bytes`. After an error, start again with a new writer.
    pub fn write(&mut self, bytes: &[u8]) -> Result<()> {
        let upload = self.upload.as_mut().map_err(|error| error.clone())?;
        let _call = calls::begin_if_folder(&self.store_url);
        upload.write(bytes).inspect_err(|error| self.upload = Err(error.clone()))?;
        self.written_bytes += bytes.len() as u64;
        Ok(())
    }

    /// Makes the object visible and durable, in place of any other at its path, and gives its size.
    pub fn finish(mut self) -> Result<u64> {
        let _call = calls::begin_if_folder(&self.store_url);
        self.take_upload()?.finish()?;
        Ok(self.written_bytes)
    }

    fn take_upload(&mut self) -> Result<Box<dyn Upload>> {
        std::mem::replace(&mut self.upload, Err(Error::refused("the writer has ended".to_owned())))
    }
}

impl Drop for Writer {
    /// Abandoning a file closes and removes it, which a dead mount does not answer either.
    fn drop(&mut self) {
        let _call = calls::begin_if_folder(&self.store_url);
        drop(self.take_upload());
    }
}

/// For encoders. [`io::Error::downcast`] gives back the store's [`crate::Error`].
impl io::Write for Writer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Writer::write(self, bytes).map(|()| bytes.len()).map_err(io::Error::other)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::{self, Sender};

    use super::*;

    /// It tells which calls are under way when it is dropped.
    struct DropProbe(Sender<Vec<Arc<str>>>);

    impl Upload for DropProbe {
        fn write(&mut self, _: &[u8]) -> Result<()> {
            Ok(())
        }

        fn finish(self: Box<Self>) -> Result<()> {
            Ok(())
        }
    }

    impl Drop for DropProbe {
        fn drop(&mut self) {
            self.0.send(calls::FOLDER_CALLS.places().into_values().collect()).unwrap();
        }
    }

    #[test]
    fn abandoning_a_file_counts_as_a_call_to_its_folder() {
        let (sender, places) = mpsc::channel();
        drop(Writer::new(Box::new(DropProbe(sender)), "/abandoned".into()));
        assert!(places.recv().unwrap().contains(&"/abandoned".into()));
    }
}
