//! A cluster's secret. Whoever can read it from the store is part of the cluster, and nobody else is.

mod secret;

pub use secret::Secret;
