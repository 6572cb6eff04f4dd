//! The records of a TLS 1.3 session whose handshake is over (RFC 8446, sections 4.6.3, 5 and 7).
//!
//! rustls copies each byte four times and allocates twice for each record, which costs more than the cipher does. So it only
//! conducts the handshake, as it does for the kernel's TLS, and records are sealed and opened in place here.
//!
//! Invariant: no nonce is used twice under one key, and no key seals more than [`RECORDS_A_KEY`] records.

use std::io::{self, ErrorKind};
use std::ops::Range;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey};
use parking_lot::Mutex;
use rustls::crypto::aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256;
use rustls::crypto::tls13::OkmBlock;

const HEADER_BYTES: usize = 5;
const TAG_BYTES: usize = 16;
const MOST_CONTENT_BYTES: usize = 1 << 14;
const MOST_BODY_BYTES: usize = MOST_CONTENT_BYTES + 256;
/// This is the limit of rustls, a little below that of section 5.5.
pub(crate) const RECORDS_A_KEY: u64 = 1 << 24;

const HANDSHAKE: u8 = 22;
const APPLICATION_DATA: u8 = 23;
/// A last byte follows, which says whether the peer is asked to change its key too. No end of ours asks that.
const KEY_UPDATE: [u8; 4] = [24, 0, 0, 1];

/// Takes the secrets of one session's traffic from rustls, the client's first.
#[derive(Default)]
pub(crate) struct TrafficSecrets(Mutex<[Option<OkmBlock>; 2]>);

impl rustls::KeyLog for TrafficSecrets {
    fn log(&self, label: &str, _: &[u8], secret: &[u8]) {
        let labels = ["CLIENT_TRAFFIC_SECRET_0", "SERVER_TRAFFIC_SECRET_0"];
        if let Some(side) = labels.iter().position(|&it| it == label) {
            self.0.lock()[side] = Some(OkmBlock::new(secret));
        }
    }
}

impl std::fmt::Debug for TrafficSecrets {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("TrafficSecrets")
    }
}

impl TrafficSecrets {
    /// Ends rustls's part in their `session`. Returns the keys for sending and for receiving.
    pub fn take_over(&self, session: rustls::Connection) -> Result<[Keys; 2], rustls::Error> {
        let own = usize::from(matches!(session, rustls::Connection::Server(_)));
        let rustls::ExtractedSecrets { tx, rx } = session.dangerous_extract_secrets()?;
        let keys = |side: usize, sequence| {
            let secret = self.0.lock()[side].take().ok_or(rustls::Error::HandshakeNotComplete);
            secret.map(|secret| Keys::new(secret, sequence))
        };
        Ok([keys(own, tx.0)?, keys(1 - own, rx.0)?])
    }
}

/// The state of one direction.
pub(crate) struct Keys {
    secret: OkmBlock,
    key: LessSafeKey,
    iv: [u8; NONCE_LEN],
    /// This is the number of the next record under this key.
    sequence: u64,
    pub(crate) most_records: u64,
}

/// What some received bytes begin with.
pub(crate) enum Next {
    /// A record that has this length, or a header that no record has.
    Whole(usize),
    /// At least so many more bytes are needed.
    Lacking(usize),
}

impl Next {
    pub fn of(bytes: &[u8]) -> Next {
        let length = match bytes.first_chunk() {
            None => HEADER_BYTES,
            Some(header) => HEADER_BYTES + body_bytes(header).unwrap_or(0),
        };
        if bytes.len() < length { Next::Lacking(length - bytes.len()) } else { Next::Whole(length) }
    }
}

fn body_bytes(&[kind, _, _, high, low]: &[u8; HEADER_BYTES]) -> Option<usize> {
    Some(u16::from_be_bytes([high, low]).into())
        .filter(|&it| kind == APPLICATION_DATA && it <= MOST_BODY_BYTES)
}

/// This is `HKDF-Expand-Label`, with no context.
fn expand<const N: usize>(secret: &OkmBlock, label: &[u8]) -> [u8; N] {
    let suite = TLS13_AES_128_GCM_SHA256.tls13().expect("it is of TLS 1.3");
    let (mut bytes, head) = ([0; N], [0, N as u8, 6 + label.len() as u8]);
    let expander = suite.hkdf_provider.expander_for_okm(secret);
    expander.expand_slice(&[&head, b"tls13 ", label, &[0]], &mut bytes).expect("that is one block at most");
    bytes
}

impl Keys {
    fn new(secret: OkmBlock, sequence: u64) -> Keys {
        let key = UnboundKey::new(&AES_128_GCM, &expand::<16>(&secret, b"key")).expect("it has 128 bits");
        let (key, iv) = (LessSafeKey::new(key), expand(&secret, b"iv"));
        Keys { secret, key, iv, sequence, most_records: RECORDS_A_KEY }
    }

    fn update(&mut self) {
        let secret = OkmBlock::new(&expand::<32>(&self.secret, b"traffic upd"));
        *self = Keys { most_records: self.most_records, ..Keys::new(secret, 0) };
    }

    fn next_nonce(&mut self) -> Nonce {
        let mut nonce = self.iv;
        nonce[NONCE_LEN - 8..].iter_mut().zip(self.sequence.to_be_bytes()).for_each(|(byte, it)| *byte ^= it);
        self.sequence += 1;
        Nonce::assume_unique_for_key(nonce)
    }

    /// Appends records for up to `most_bytes` of the `plaintext`, and returns how many bytes that were.
    pub fn seal<'a>(
        &mut self,
        plaintext: impl Iterator<Item = &'a [u8]>,
        most_bytes: usize,
        out: &mut Vec<u8>,
    ) -> usize {
        let (mut parts, mut taken_bytes) = (plaintext.filter(|part| !part.is_empty()).peekable(), 0);
        while taken_bytes < most_bytes && parts.peek().is_some() {
            if self.sequence + 1 >= self.most_records {
                self.seal_record(HANDSHAKE, out, |out| out.extend(KEY_UPDATE.into_iter().chain([0])));
                self.update();
            }
            let end = most_bytes.min(taken_bytes + MOST_CONTENT_BYTES);
            self.seal_record(APPLICATION_DATA, out, |out| {
                while let Some(part) = parts.peek_mut().filter(|_| taken_bytes < end) {
                    let (now, later) = part.split_at(part.len().min(end - taken_bytes));
                    out.extend_from_slice(now);
                    (*part, taken_bytes) = (later, taken_bytes + now.len());
                    parts.next_if(|part| part.is_empty());
                }
            });
        }
        taken_bytes
    }

    /// Returns how much [`Self::seal`] appends at most for so many `bytes`.
    pub fn sealed_bytes(bytes: usize) -> usize {
        bytes + (bytes / MOST_CONTENT_BYTES + 3) * (HEADER_BYTES + 1 + TAG_BYTES)
    }

    fn seal_record(&mut self, kind: u8, out: &mut Vec<u8>, put_content: impl FnOnce(&mut Vec<u8>)) {
        let start = out.len();
        out.extend([APPLICATION_DATA, 3, 3, 0, 0]);
        put_content(out);
        out.push(kind);
        let (header, body) = out[start..].split_at_mut(HEADER_BYTES);
        header[3..].copy_from_slice(&((body.len() + TAG_BYTES) as u16).to_be_bytes());
        let nonce = self.next_nonce();
        let tag = self.key.seal_in_place_separate_tag(nonce, Aad::from(header), body);
        out.extend_from_slice(tag.expect("a record is short").as_ref());
    }

    /// Decrypts a [whole](Next::Whole) `record`, and returns where its data lies in it. A record that fails once fails again.
    pub fn open(&mut self, record: &mut [u8]) -> io::Result<Range<usize>> {
        let data_bytes = self.open_record(record).ok_or_else(|| {
            record[0] = 0;
            io::Error::new(ErrorKind::InvalidData, "a record was damaged or forged on its way")
        })?;
        Ok(HEADER_BYTES..HEADER_BYTES + data_bytes)
    }

    fn open_record(&mut self, record: &mut [u8]) -> Option<usize> {
        let (header, body) = record.split_first_chunk_mut().filter(|(it, _)| body_bytes(it).is_some())?;
        let nonce = self.next_nonce();
        let padded = self.key.open_in_place(nonce, Aad::from(*header), body).ok()?;
        let (content, kind) = padded.split_at(padded.iter().rposition(|&byte| byte != 0)?);
        match (kind[0], content.strip_prefix(&KEY_UPDATE)) {
            (APPLICATION_DATA, _) => Some(content.len()),
            (HANDSHAKE, Some([0 | 1])) => {
                self.update();
                Some(0)
            }
            _ => None,
        }
    }
}
