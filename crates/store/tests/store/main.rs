//! The store against a real disk and a real S3 server. One binary, so that all tests share the server.

/// Runs each named `fn(&Store)` as a test on a fresh folder and on a fresh bucket.
macro_rules! on_every_backend {
    ($($behaviour:ident),+ $(,)?) => {
        mod on_a_folder {
            $(#[test] fn $behaviour() { super::$behaviour(&crate::fixtures::folder().1) })+
        }
        mod on_s3 {
            $(#[test] fn $behaviour() { super::$behaviour(&crate::fixtures::bucket()) })+
        }
    };
}

mod backups;
mod bundles;
mod contract;
mod copies;
mod credentials;
mod faults;
mod fixtures;
mod folders;
mod hedging;
mod late_copies;
mod outputs;
mod replies;
mod staging;
mod symlinks;
mod urls;
