//! A real S3 server behind a proxy, which every `s3://` URL of this process then leads to.

use lockstep_testkit::{Proxy, S3Server};

/// Only for the sole test of its process, because it sets the environment.
pub fn start() -> (S3Server, Proxy) {
    let server = S3Server::start();
    let proxy = Proxy::to(server.address());
    for (name, value) in server.env_through(proxy.address()) {
        // SAFETY: the only other threads, the server's and the proxy's, do not read the environment.
        unsafe { std::env::set_var(name, value) };
    }
    (server, proxy)
}
