//! A fault test is only as good as its faults, so each of the proxy's switches is shown to bite.

use std::io::{ErrorKind, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::{Duration, Instant};

use lockstep_testkit::{Direction, Proxy};

/// A proxy, and both ends of one connection through it.
fn connection() -> (Proxy, TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let proxy = Proxy::to(listener.local_addr().unwrap());
    let client = TcpStream::connect(proxy.address()).unwrap();
    (proxy, client, listener.accept().unwrap().0)
}

/// The next byte, or `None` at the end of the stream.
fn receive(mut stream: &TcpStream, timeout: Duration) -> Result<Option<u8>, ErrorKind> {
    stream.set_read_timeout(Some(timeout)).unwrap();
    let mut byte = [0];
    let count = stream.read(&mut byte).map_err(|error| error.kind())?;
    Ok((count == 1).then_some(byte[0]))
}

const LONG: Duration = Duration::from_secs(30);
const BRIEF: Duration = Duration::from_millis(200);

#[test]
fn a_cut_resets_both_ends() {
    let (proxy, client, server) = connection();
    proxy.cut();
    assert_eq!(receive(&client, LONG), Err(ErrorKind::ConnectionReset));
    assert_eq!(receive(&server, LONG), Err(ErrorKind::ConnectionReset));
}

#[test]
fn a_one_way_black_hole_holds_bytes_and_the_close_until_healed() {
    let (proxy, mut client, mut server) = connection();
    proxy.black_hole(Direction::ToTarget);
    client.write_all(&[1]).unwrap();
    server.write_all(&[2]).unwrap();
    assert_eq!(receive(&client, LONG), Ok(Some(2)));
    drop(client);
    assert_eq!(receive(&server, BRIEF), Err(ErrorKind::WouldBlock));

    proxy.heal();
    assert_eq!(receive(&server, LONG), Ok(Some(1)));
    assert_eq!(receive(&server, LONG), Ok(None));
}

#[test]
fn a_delay_and_a_throttle_add_up() {
    let (proxy, mut client, server) = connection();
    proxy.delay(BRIEF);
    proxy.throttle(5);
    let start = Instant::now();
    client.write_all(&[1]).unwrap();
    assert_eq!(receive(&server, LONG), Ok(Some(1)));
    assert!(start.elapsed() >= 2 * BRIEF);
}
