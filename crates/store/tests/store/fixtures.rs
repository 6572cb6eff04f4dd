//! Fresh stores, and helpers to look into them.

use std::path::Path;

use lockstep_store::{Bytes, Place, Store};
use lockstep_testkit::{Proxy, S3Server};
use tempfile::TempDir;

pub const MIB: usize = 1 << 20;

/// Asserts that a result is an error of one kind, whose message may have to say something.
macro_rules! assert_fails {
    ($result:expr, $kind:ident $(, $words:expr)?) => {
        match $result.map(drop) {
            Err(ref _error @ lockstep_store::Error::$kind(_)) => {
                $(assert!(_error.to_string().contains($words), "{_error} does not say {:?}", $words);)?
            }
            other => panic!("expected {}, found {other:?}", stringify!($kind)),
        }
    };
}
pub(crate) use assert_fails;

pub fn folder() -> (TempDir, Store) {
    let folder = TempDir::new().unwrap();
    let store = Store::open(folder.path().to_str().unwrap()).unwrap();
    (folder, store)
}

pub fn bucket() -> Store {
    let server = S3Server::shared();
    Store::open_with(&format!("{}/some/prefix", server.new_bucket_url()), &server.env()).unwrap()
}

/// One bucket, seen through a proxy and directly.
pub struct Proxied {
    pub proxy: Proxy,
    pub store: Store,
    pub direct: Store,
}

pub fn proxied_bucket() -> Proxied {
    let (server, direct) = (S3Server::shared(), bucket());
    let proxy = Proxy::to(server.address());
    let store = Store::open_with(direct.url(), &server.env_through(proxy.address())).unwrap();
    Proxied { proxy, store, direct }
}

/// Bytes in which a misplaced part would show.
pub fn pattern(bytes: usize) -> Bytes {
    (0..bytes as u64).map(|i| (i.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8).collect()
}

pub fn paths(store: &Store, folder: &str) -> Vec<String> {
    store.list(folder).unwrap().into_iter().map(|object| object.path).collect()
}

/// All that a directory really holds, hidden names included.
pub fn names_in(directory: &Path) -> Vec<String> {
    let entries = directory.read_dir().unwrap();
    let mut names: Vec<_> = entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()).collect();
    names.sort();
    names
}

/// Returns a proof for [`Store::proving`].
pub fn with_tokens(tokens: &[&str]) -> Place {
    Place { tokens: tokens.iter().map(|&it| it.to_owned()).collect(), ..Place::default() }
}
