//! The settings of the decoders for compressed text, which the look at a file's start shares with its reader.

use std::io::{self, BufRead, Read};

use flate2::bufread::GzDecoder;
use zstd::zstd_safe::{DCtx, DParameter};

/// Returns a context that takes every window of `zstd --long`. A window takes memory only as it fills.
pub(crate) fn zstd_context() -> DCtx<'static> {
    let mut context = DCtx::create();
    context.set_parameter(DParameter::WindowLogMax(31)).expect("a 64-bit build has such windows");
    context
}

/// Decodes any number of gzip members. As for `gzip` itself, zeros may pad the file after the last.
pub(crate) struct GzipMembers<R>(Option<GzDecoder<R>>);

impl<R: BufRead> GzipMembers<R> {
    pub(crate) fn new(stored: R) -> Self {
        GzipMembers(Some(GzDecoder::new(stored)))
    }
}

impl<R: BufRead> Read for GzipMembers<R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        while let Some(member) = &mut self.0 {
            let bytes = member.read(into)?;
            if bytes > 0 || into.is_empty() {
                return Ok(bytes);
            }
            let mut rest = self.0.take().expect("it was just read").into_inner();
            if rest.fill_buf()?.first().is_some_and(|&byte| byte != 0) {
                *self = GzipMembers::new(rest);
            } else if rest.bytes().find(|byte| !matches!(byte, Ok(0))).transpose()?.is_some() {
                return Err(io::Error::other("it has zeros between its members"));
            }
        }
        Ok(0)
    }
}
