//! `files`: the calls to a bucket that the Python package needs, so that it has no client or settings of its own.

use std::io::{self, Write};

use anyhow::{Context, Result};
use lockstep_node::fingerprint;
use lockstep_store::{Object, Store, split_url};
use rustix::fs::Mode;
use rustix::process::umask;

use crate::args::FilesArgs;
use crate::display;

const PIECE_BYTES: u64 = 32 << 20;

pub fn files(args: FilesArgs) -> Result<()> {
    match args {
        FilesArgs::List { url } => display::result(serde_json::to_string(&Store::open(&url)?.list("")?)?),
        FilesArgs::Digest { url } => {
            let mut files = Store::open(&url)?.list("")?;
            files.retain(|file| fingerprint::is_of_output(&file.path));
            display::result(fingerprint::of(&files).to_text())
        }
        FilesArgs::Get { url, bytes, version } => {
            let (folder, path) = within_folder(&url)?;
            let (object, mut piece) = (Object { path, bytes, version, modified_unix_seconds: 0 }, Vec::new());
            for start in (0..bytes).step_by(PIECE_BYTES as usize) {
                piece.clear();
                folder.read_range(&object, start..bytes.min(start + PIECE_BYTES), &mut piece)?;
                io::stdout().write_all(&piece)?;
            }
            Ok(io::stdout().flush()?)
        }
        FilesArgs::Put { url } => {
            // The file goes into a cluster's store, which is not trusted if all users can write there.
            umask(umask(Mode::WOTH) | Mode::WOTH);
            let (folder, path) = within_folder(&url)?;
            let mut writer = folder.writer(&path)?;
            io::copy(&mut io::stdin().lock(), &mut writer)?;
            Ok(writer.finish().map(drop)?)
        }
        FilesArgs::Remove { url } => {
            let (folder, path) = within_folder(&url)?;
            Ok(folder.delete_folder(&path)?)
        }
    }
}

fn within_folder(url: &str) -> Result<(Store, String)> {
    let (folder, name) = split_url(url).with_context(|| format!("{url} lies in no folder"))?;
    Ok((Store::open(&folder)?, name))
}
