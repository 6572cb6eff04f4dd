//! The faults that need to know where one HTTP request ends and the next begins.
//!
//! It understands what an S3 client sends: one request at a time, with a `Content-Length` for any body.

use std::io;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use tokio::io::{AsyncBufReadExt, AsyncReadExt, copy, sink};
use tokio::sync::Notify;

use super::faults::{Faults, Selector, Shared, Stall};
use super::wire::{Reader, Wire, forward_chunk};

const METHODS: [&str; 5] = ["DELETE /", "GET /", "HEAD /", "POST /", "PUT /"];

pub(super) fn reply_to_turn_away(faults: &Faults) -> Vec<u8> {
    match faults.refusal.unwrap_or((503, None)) {
        (status, None) => format!("HTTP/1.1 {status} Turned Away\r\nContent-Length: 0\r\n\r\n"),
        (status, Some(code)) => {
            let body = format!("<Error><Code>{code}</Code></Error>");
            // Closing keeps a body that follows a HEAD from passing for the next reply.
            format!(
                "HTTP/1.1 {status} {code}\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{body}",
                body.len()
            )
        }
    }
    .into_bytes()
}

/// Forwards requests, and returns at the first bytes that are not one.
pub(super) async fn forward_requests(
    reader: &mut Reader<'_>,
    wire: &Wire,
    shared: &Shared,
    swallow_reply: &AtomicBool,
    stall_reply: &Mutex<Option<Stall>>,
    turn_away: &Notify,
) -> io::Result<()> {
    while let Some(mut head) = Head::read(reader).await? {
        let line = head.request_line().to_owned();
        shared.requests.lock().unwrap().push(line.clone());
        let _ = shared.faults.subscribe().wait_for(|faults| !selects(&faults.held_requests, &line)).await;
        let mut stall = None;
        shared.faults.send_if_modified(|faults| {
            stall = faults.next_stall.take_if(|(_, select)| select(&line)).map(|(stall, _)| stall);
            false
        });
        match stall {
            Some(Stall::Request) => shared.until_stall_ends().await,
            stall => *stall_reply.lock().unwrap() = stall,
        }
        if selects(&shared.faults.borrow().turned_away, &line) {
            copy(&mut reader.take(head.content_length() as u64), &mut sink()).await?;
            turn_away.notify_one();
            continue;
        }
        if shared.faults.borrow().stripping_if_none_match && head.remove("if-none-match") {
            // The signature covered the header, so the request goes on unsigned.
            head.remove("authorization");
        }
        let swallow = shared.faults.send_if_modified(|faults| take_reply_to_swallow(faults, &line));
        swallow_reply.store(swallow, Ordering::Relaxed);

        let mut body_bytes = head.content_length();
        wire.send(Ok(head.lines.concat().into_bytes())).await;
        while body_bytes > 0 {
            match forward_chunk(reader, body_bytes, wire).await? {
                0 => return Ok(()),
                bytes => body_bytes -= bytes,
            }
        }
    }
    Ok(())
}

fn selects(selector: &Option<Selector>, request_line: &str) -> bool {
    selector.as_ref().is_some_and(|select| select(request_line))
}

fn take_reply_to_swallow(faults: &mut Faults, request_line: &str) -> bool {
    let swallow = faults.replies_left_to_swallow > 0 && selects(&faults.swallowed_replies, request_line);
    faults.replies_left_to_swallow -= usize::from(swallow);
    swallow
}

/// A request up to its body: lines with their endings, the last of them blank.
struct Head {
    lines: Vec<String>,
}

impl Head {
    async fn read(reader: &mut Reader<'_>) -> io::Result<Option<Head>> {
        let start = reader.fill_buf().await?;
        if !METHODS.iter().any(|method| start.starts_with(method.as_bytes())) {
            return Ok(None);
        }
        let mut lines: Vec<String> = Vec::new();
        while lines.last().is_none_or(|line| !line.trim_end().is_empty()) {
            let mut line = String::new();
            reader.read_line(&mut line).await?;
            lines.push(line);
        }
        Ok(Some(Head { lines }))
    }

    fn request_line(&self) -> &str {
        self.lines[0].trim_end()
    }

    fn content_length(&self) -> usize {
        self.lines.iter().find_map(|line| value_of("content-length", line)?.parse().ok()).unwrap_or(0)
    }

    fn remove(&mut self, header: &str) -> bool {
        self.lines.extract_if(.., |line| value_of(header, line).is_some()).count() > 0
    }
}

fn value_of<'a>(header: &str, line: &'a str) -> Option<&'a str> {
    let (name, value) = line.split_once(':')?;
    name.eq_ignore_ascii_case(header).then(|| value.trim())
}
