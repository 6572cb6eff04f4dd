//! What an authenticated caller can send to a worker's file service. Each piece of an input is one connection.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::sync::mpsc;

use lockstep_checkpoint::keeper::Event;
use lockstep_checkpoint::{FileReply, FileRequest, Location, Service};
use lockstep_protocol::{ErasureCode, FileName, Fragment, SegmentName, channel};
use lockstep_store::Store;

use crate::Seeds;
use crate::inputs::Folder;
use crate::pieces::{join, split};

struct Connection<'a> {
    sent: &'a [u8],
    received: Vec<u8>,
}

impl Read for Connection<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.sent.read(buffer)
    }
}

impl Write for Connection<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.received.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn seeds() -> Seeds {
    let fragment = Fragment { code: ErasureCode { data: 2, parity: 1 }, index: 2 };
    let seed = |fragment: Option<Fragment>| {
        let name = FileName { segment: SegmentName::default(), fragment };
        let put =
            [&channel::encode(&FileRequest::Put(name, Some(9)))[..], b"\x03\0\0\0abc\x02\0\0\0de\0\0\0\0"];
        let gets = [1..4, 0..u64::MAX].map(|range| channel::encode(&FileRequest::Get(name, range)));
        join([put.concat(), gets.concat()])
    };
    vec![seed(None), seed(Some(fragment))]
}

/// Each file that the worker tells of must then be served whole.
pub fn connections(input: &[u8]) -> Option<()> {
    let (folder, (sender, events)) = (Folder::new(), mpsc::channel());
    let (location, store) =
        (Location::ephemeral(folder.url("").into()), Store::open(&folder.url("")).unwrap());
    let service = Service::start(location, store, String::new(), move |it| drop(sender.send(it))).unwrap();
    let exchange = |sent: &[u8]| {
        let mut connection = Connection { sent, received: Vec::new() };
        service.answer(&mut connection);
        connection.received
    };
    split(input).into_iter().for_each(|sent| drop(exchange(sent)));
    let mut kept = BTreeMap::new();
    for event in events.try_iter() {
        match event {
            Event::Kept(name, bytes) => drop(kept.insert(name, bytes)),
            Event::Scanned | Event::InTheWay(_) | Event::Measured(_) => {}
            other => panic!("{other:?}"),
        }
    }
    for (&name, &bytes) in &kept {
        let received = exchange(&channel::encode(&FileRequest::Get(name, 0..u64::MAX)));
        let reply = channel::receive(&received[..]).unwrap();
        assert!(matches!(reply, FileReply::Found { segment_bytes } if segment_bytes == bytes));
        assert!(received.ends_with(&[0; 4]));
    }
    (!kept.is_empty()).then_some(())
}
