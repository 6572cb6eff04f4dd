//! The two kinds of storage, and what differs between them for a test.

use lockstep_testkit::{Proxy, S3Server};

use super::Site;

/// Where the store, the input and the output lie.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Storage {
    Folder,
    Bucket,
}

impl Storage {
    /// A new site, and the URL of a new bucket that it can reach if that is the storage.
    pub fn site(self) -> (Site, Option<String>) {
        match self {
            Storage::Folder => (Site::new(), None),
            Storage::Bucket => {
                (Site::with_env(S3Server::shared().env()), Some(S3Server::shared().new_bucket_url()))
            }
        }
    }

    /// A new way to the S3 server, for faults to strike. A folder has none.
    pub fn proxy(self) -> Option<Proxy> {
        (self == Storage::Bucket).then(|| Proxy::to(S3Server::shared().address()))
    }
}
