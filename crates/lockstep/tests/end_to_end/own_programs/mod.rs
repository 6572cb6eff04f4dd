//! Users' own programs, in Rust and Python, on clusters that have never heard of them.

mod faults;
mod model;
mod python;
mod python_client;
mod shipping;
