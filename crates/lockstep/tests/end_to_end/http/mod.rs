//! What coordinators and workers serve over HTTP, as seen by a caller that shares no code with them.

mod abuse;
mod access;
mod documented;
mod links;
mod secrets;
mod standby;

use std::io::{self, Read, Write};
use std::net::TcpStream;

use lockstep_protocol::JobState;
use serde_json::Value;

use crate::support::{Cluster, ENDLESS, Process, eventually, graphs};

/// A server's address, and the headers that each request to it has.
#[derive(Clone)]
struct Caller {
    address: String,
    headers: String,
}

#[derive(Debug)]
struct Reply {
    code: u16,
    head: String,
    body: String,
}

impl Caller {
    /// Takes the port from the process's log, and calls it on loopback even if it is open elsewhere too.
    fn of(process: &Process) -> Caller {
        let url = eventually(|| word_after("serving HTTP at ", &process.log()).ok_or_else(|| process.log()));
        Caller { address: format!("127.0.0.1:{}", url.rsplit(':').next().unwrap()), headers: String::new() }
    }

    fn with(&self, header: &str) -> Caller {
        Caller { address: self.address.clone(), headers: format!("{}{header}\r\n", self.headers) }
    }

    fn with_token_of(&self, cluster: &Cluster) -> Caller {
        self.with(&format!("Authorization: Bearer {}", token_of(cluster)))
    }

    fn try_request(&self, line: &str) -> io::Result<Reply> {
        let mut stream = TcpStream::connect(&self.address)?;
        stream.write_all(format!("{line} HTTP/1.0\r\n{}\r\n", self.headers).as_bytes())?;
        let mut text = String::new();
        stream.read_to_string(&mut text)?;
        let (head, body) = text.split_once("\r\n\r\n").ok_or(io::ErrorKind::UnexpectedEof)?;
        Ok(Reply { code: head[9..12].parse().unwrap(), head: head.into(), body: body.into() })
    }

    /// Asks again, as the API says to, if a busy machine made the answer late.
    #[track_caller]
    fn request(&self, line: &str) -> Reply {
        eventually(|| match self.try_request(line).unwrap() {
            reply if reply.body.contains("no answer came in time") => Err(reply.body),
            reply => Ok(reply),
        })
    }

    #[track_caller]
    fn get(&self, path: &str) -> Reply {
        self.request(&format!("GET {path}"))
    }
}

impl Reply {
    #[track_caller]
    fn json(&self, code: u16) -> Value {
        assert_eq!(self.code, code, "{self:?}");
        serde_json::from_str(&self.body).unwrap()
    }
}

fn token_of(cluster: &Cluster) -> String {
    cluster.lockstep("token").succeeded().stdout.trim_end().to_owned()
}

fn word_after(phrase: &str, text: &str) -> Option<String> {
    Some(text.split_once(phrase)?.1.split_once(char::is_whitespace)?.0.to_owned())
}

/// Starts the job `endless`, and waits until it computes.
fn start_endless(cluster: &Cluster, options: &str) {
    cluster.site.write("edges.tsv", graphs::random(100, 400).tsv());
    cluster.submit(&format!("{ENDLESS} --input edges.tsv --output endless --job-id endless {options}"));
    cluster.await_status("endless", |status| status.state == JobState::Running && status.superstep > 0);
}
