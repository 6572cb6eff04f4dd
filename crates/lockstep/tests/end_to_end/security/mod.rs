//! What `docs/security.md` promises of the connections between processes, and of their secret.

mod hostile_files;
mod secret;
mod strangers;
mod wire;
