//! The cluster's page and a job's page, with no I/O of their own.
//!
//! The files in `assets/` are served as they are. They poll the JSON API and need nothing from elsewhere,
//! nor any inline script or style. The charts are drawn here, as SVG, for the width of the reader's window.

mod assets;
mod charts;
mod plot;
mod timeline;

pub use assets::{Asset, INDEX, asset};
pub use charts::Charts;
