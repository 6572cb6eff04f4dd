//! Files that do harm only at a size that mutations of a few kilobytes never reach: deep or wide Parquet schemas,
//! and long headers. An input is the recipe of such a file.

use std::io::Write;

use lockstep_formats::{Listing, read_part};
use lockstep_protocol::abridged;
use lockstep_store::mask_credentials;
use lockstep_testkit::nested_parquet;

use crate::Seeds;
use crate::inputs::Folder;

/// The most bytes of a name, and of all names together.
const MOST_NAME_BYTES: usize = 1 << 14;
const MOST_BYTES: usize = 1 << 16;

/// After the variant come the depth, the number of leaves and the copies of the name's text, each as a power of two.
pub fn seeds() -> Seeds {
    [&b"\0\x0c\0\0g"[..], b"\0\x02\0\0g", b"\0\0\x08\x0clong", b"\x01\0\0\x0ca://", b"\x01\0\0\x08a://?=<"]
        .map(Vec::from)
        .into()
}

/// To refuse the file is right too, as long as the reason can be shown.
pub fn read(input: &[u8]) -> Option<()> {
    let (&[variant, depth, leaves, copies], text) = input.split_first_chunk()?;
    let [depth, leaves, copies] = [depth % 13, leaves % 9, copies % 13].map(|power| 1usize << power);
    let name = str::from_utf8(text).ok()?.repeat(copies.min(MOST_NAME_BYTES / text.len().max(1)));
    let folder = Folder::new();
    let file = if variant % 2 == 0 {
        let file = nested_parquet(depth.min(MOST_BYTES / name.len().max(1)), &name, leaves);
        let _as_output = read_part("part.parquet", file.clone());
        folder.write("edges.parquet", &file)
    } else {
        let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
        write!(encoder, "{name},b,c\n1,2,3\n").unwrap();
        folder.write("edges.csv.gz", &encoder.finish().unwrap())
    };
    if let Err(error) = Listing::list(&file) {
        mask_credentials(&abridged(error.to_string()));
    }
    Some(())
}
