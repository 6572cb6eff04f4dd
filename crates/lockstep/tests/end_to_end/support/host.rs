//! What a node has of the host: an address, and files on its disk.

use std::fs;
use std::hash::{BuildHasher, RandomState};
use std::net::{SocketAddr, TcpStream};
use std::path::{Path, PathBuf};

/// Lists the checkpoint files of all workers that use this scratch folder.
pub fn kept_files(scratch: &Path) -> Vec<PathBuf> {
    let entries = |folder: &Path| {
        Vec::from_iter(fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path()))
    };
    let files = entries(scratch).into_iter().flat_map(|folder| entries(&folder));
    files.filter(|path| path.extension().is_some_and(|it| it == "kept")).collect()
}

/// One of millions of loopback addresses, so that it stays free while its process is down.
pub fn private_address() -> SocketAddr {
    loop {
        let [a, b, c, port, ..] = RandomState::new().hash_one(()).to_le_bytes();
        let address = SocketAddr::from(([127, a % 250 + 1, b, c], 9000 + u16::from(port)));
        // Not by listening: a child that another thread is starting would hold that socket until its exec.
        if TcpStream::connect(address).is_err() {
            return address;
        }
    }
}
