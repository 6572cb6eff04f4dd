//! A real S3 server: SeaweedFS, on loopback ports and in a temporary folder.
//!
//! Neither outlives the test process, even one that is killed: a watcher beside the server waits for
//! the end of a pipe that only this process holds.

use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, Read, Write};
use std::net::{Ipv4Addr, SocketAddr, TcpListener, TcpStream};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{self, UnixListener};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU32, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use tempfile::TempDir;

use crate::tools::weed;

/// Runs its arguments as the server, which takes over the shell's process id. SeaweedFS names a socket in
/// `/tmp` after each gRPC port, and cannot be told not to.
const WATCHED: &str = r#"exec 3<&0
(
    read -r _ <&3
    kill -9 $$
    for port in $PORTS; do rm -f /tmp/seaweedfs-*-grpc-"$port".sock; done
    sleep 1
    rm -rf "$FOLDER"
) &
exec "$@""#;

/// Signed requests are verified. Unsigned ones are let in too, so that a proxy can edit a request.
const IDENTITIES: &str = r#"{"identities": [
    {"name": "tests", "actions": ["Admin"], "credentials": [{"accessKey": "tests", "secretKey": "not-secret"}]},
    {"name": "anonymous", "actions": ["Admin"]}
]}"#;

const FLAGS: [&str; 13] = [
    "-ip=127.0.0.1",
    "-dir=.",
    "-master.telemetry=false",
    "-master.volumeSizeLimitMB=1024",
    "-volume.max=10000",
    "-volume.minFreeSpace=0",
    "-filer.localSocket=filer.sock",
    "-s3",
    "-s3.localSocket=s3.sock",
    "-s3.config=identities.json",
    "-s3.autoCreateBucket=false",
    "-s3.port.iceberg=0",
    "-s3.port.lance=0",
];
const SERVICES: [&str; 4] = ["s3", "filer", "volume", "master"];
const START_LIMIT: Duration = Duration::from_secs(120);

/// A running SeaweedFS, stopped when dropped.
pub struct S3Server {
    process: Child,
    address: SocketAddr,
    folder: TempDir,
    buckets_made: AtomicU32,
    _ports: UnixListener,
}

impl S3Server {
    /// Starts a server, and waits until it has stored an object.
    pub fn start() -> S3Server {
        let mut log = String::new();
        // Another process can take a port between our choosing it and the server's binding it.
        for _ in 0..3 {
            let mut server = S3Server::spawn().expect("SeaweedFS can be launched");
            if server.wait_until_ready() {
                return server;
            }
            log = fs::read_to_string(server.folder.path().join("log")).unwrap_or_default();
        }
        panic!("SeaweedFS did not start:\n{log}");
    }

    /// One server for all the tests of this process. Each should take a bucket of its own.
    pub fn shared() -> &'static S3Server {
        static SHARED: OnceLock<S3Server> = OnceLock::new();
        SHARED.get_or_init(S3Server::start)
    }

    /// Where the S3 API listens.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Makes an empty bucket, and gives its `s3://` URL.
    pub fn new_bucket_url(&self) -> String {
        let name = format!("bucket-{}", self.buckets_made.fetch_add(1, Ordering::Relaxed));
        self.put(&name, "").expect("the server makes a bucket");
        format!("s3://{name}")
    }

    /// Counts the multipart uploads that are neither completed nor aborted, in the whole bucket of an `s3://` URL.
    pub fn incomplete_uploads(&self, url: &str) -> usize {
        let bucket = url.split('/').nth(2).expect("the URL names a bucket");
        let listing =
            self.request("GET", &format!("{bucket}?uploads"), "").expect("the server lists uploads");
        listing.matches("<UploadId>").count()
    }

    /// The variables that lead a child process, or `Store::open_with`, to this server.
    pub fn env(&self) -> Vec<(String, String)> {
        self.env_through(self.address)
    }

    /// Like [`S3Server::env`], but by way of a proxy at `address`.
    pub fn env_through(&self, address: SocketAddr) -> Vec<(String, String)> {
        let endpoint = format!("http://{address}");
        let variables = [
            ("AWS_ENDPOINT_URL", endpoint.as_str()),
            ("AWS_REGION", "us-east-1"),
            ("AWS_ACCESS_KEY_ID", "tests"),
            ("AWS_SECRET_ACCESS_KEY", "not-secret"),
        ];
        variables.map(|(name, value)| (name.to_owned(), value.to_owned())).into()
    }

    fn spawn() -> io::Result<S3Server> {
        let folder = TempDir::with_prefix("lockstep-s3-")?;
        fs::write(folder.path().join("identities.json"), IDENTITIES)?;
        let log = File::create(folder.path().join("log"))?;
        let mut command = Command::new("sh");
        command.args(["-c", WATCHED, "sh"]).arg(std::path::absolute(weed())?);
        command.args(["-logtostderr", "server"]).args(FLAGS);
        let (ports, reservation) = reserve_ports(2 * SERVICES.len());
        for (service, ports) in SERVICES.iter().zip(ports.chunks(2)) {
            command.arg(format!("-{service}.port={}", ports[0]));
            command.arg(format!("-{service}.port.grpc={}", ports[1]));
        }
        let port_list: Vec<String> = ports.iter().map(u16::to_string).collect();
        command.env("PORTS", port_list.join(" ")).env("FOLDER", folder.path());
        // One volume file for each new bucket, in place of seven.
        command.env("WEED_MASTER_VOLUME_GROWTH_COPY_1", "1");
        // In a group of its own, the watcher survives the Ctrl-C that ends the tests.
        command.current_dir(folder.path()).process_group(0);
        let process = command.stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log).spawn()?;
        let address = (Ipv4Addr::LOCALHOST, ports[0]).into();
        Ok(S3Server { process, address, folder, buckets_made: AtomicU32::new(0), _ports: reservation })
    }

    fn wait_until_ready(&mut self) -> bool {
        let deadline = Instant::now() + START_LIMIT;
        while Instant::now() < deadline && matches!(self.process.try_wait(), Ok(None)) {
            let _ = self.put("ready", "");
            if self.put("ready/object", "content").is_ok() {
                return true;
            }
            thread::sleep(Duration::from_millis(20));
        }
        false
    }

    fn put(&self, path: &str, body: &str) -> io::Result<()> {
        self.request("PUT", path, body).map(drop)
    }

    fn request(&self, method: &str, path: &str, body: &str) -> io::Result<String> {
        let mut stream = TcpStream::connect(self.address)?;
        stream.set_read_timeout(Some(START_LIMIT))?;
        let head =
            format!("{method} /{path} HTTP/1.0\r\nHost: {}\r\nContent-Length: {}", self.address, body.len());
        stream.write_all(format!("{head}\r\n\r\n{body}").as_bytes())?;
        let mut reply = String::new();
        stream.read_to_string(&mut reply)?;
        if reply.starts_with("HTTP/1.0 200") { Ok(reply) } else { Err(io::Error::other(reply)) }
    }
}

impl Drop for S3Server {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}

/// Chooses below the range that the kernel hands out, where no outgoing connection will land.
///
/// A server takes seconds to bind its ports. So a socket that is named after their block keeps the servers of other
/// test processes away, whose answers would pass for its own.
fn reserve_ports(count: usize) -> (Vec<u16>, UnixListener) {
    loop {
        let first = 10_000 + (RandomState::new().hash_one(()) as usize % (20_000 / count)) * count;
        let ports = Vec::from_iter((first..first + count).map(|port| port as u16));
        let name = net::SocketAddr::from_abstract_name(format!("lockstep-s3-{first}")).expect("it is short");
        if let Ok(reservation) = UnixListener::bind_addr(&name)
            && ports.iter().all(|&port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok())
        {
            return (ports, reservation);
        }
    }
}
