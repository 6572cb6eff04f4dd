//! Times two ways of calling Python from several threads: libpython loaded into this process, and a process for each thread.
//!
//!     rustc --edition 2024 -O bench/calling-python/ways.rs -o target/ways
//!     PYTHONPATH=python:bench/calling-python target/ways PYTHON LIBPYTHON

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::io::{Read, Write};
use std::process::{Command, Stdio};
use std::sync::Barrier;
use std::time::Instant;

type Object = *mut c_void;
const CALLS: usize = 150_000;
const NOW_AND_GLOBAL: c_int = 0x102;

unsafe extern "C" {
    fn dlopen(path: *const c_char, flags: c_int) -> *mut c_void;
    fn dlsym(library: *mut c_void, name: *const c_char) -> *mut c_void;
}

macro_rules! python {
    ($name:literal: fn($($of:ty),*) -> $result:ty, $($argument:expr),*) => {
        // SAFETY: this is the function's type in Python's stable interface, and the callers hold the lock where it needs that.
        unsafe { std::mem::transmute::<_, extern "C" fn($($of),*) -> $result>(dlsym(std::ptr::null_mut(), $name.as_ptr()))($($argument),*) }
    };
}

/// Each call has an id, a value, one message, 16 edges and no extras.
fn request(calls: usize) -> Vec<u8> {
    let float = [&b"g"[..], &1e-6f64.to_le_bytes()].concat();
    let call = [&b"(\x05\0\0\0i\x07\0\0\0"[..], &float, b"[\x01\0\0\0", &float, b"i\x10\0\0\0N"].concat();
    [&b"["[..], &(calls as u32).to_le_bytes(), &call.repeat(calls)].concat()
}

fn locked<T>(work: impl FnOnce() -> T) -> T {
    let state = python!(c"PyGILState_Ensure": fn() -> c_int,);
    let outcome = work();
    python!(c"PyGILState_Release": fn(c_int) -> (), state);
    outcome
}

fn embedded() -> Box<dyn FnMut(&[u8]) -> usize> {
    let answer = locked(|| {
        let module = python!(c"PyImport_ImportModule": fn(*const c_char) -> Object, c"driver".as_ptr());
        let name: &CStr = c"answerer";
        let answerer = python!(c"PyObject_GetAttrString": fn(Object, *const c_char) -> Object, module, name.as_ptr());
        python!(c"PyObject_CallNoArgs": fn(Object) -> Object, answerer)
    });
    Box::new(move |request| {
        locked(|| {
            let bytes = python!(c"PyBytes_FromStringAndSize": fn(*const u8, usize) -> Object, request.as_ptr(), request.len());
            let reply = python!(c"PyObject_CallOneArg": fn(Object, Object) -> Object, answer, bytes);
            let length = python!(c"PyBytes_Size": fn(Object) -> usize, reply);
            [bytes, reply].into_iter().for_each(|it| python!(c"Py_DecRef": fn(Object) -> (), it));
            length
        })
    })
}

fn child(python: &str) -> Box<dyn FnMut(&[u8]) -> usize> {
    let mut command = Command::new(python);
    let mut child = command.args(["-m", "driver"]).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    Box::new(move |request| {
        child.stdin.as_mut().unwrap().write_all(&[&request.len().to_le_bytes()[..], request].concat()).unwrap();
        let (replies, mut length) = (child.stdout.as_mut().unwrap(), [0; 8]);
        replies.read_exact(&mut length).unwrap();
        let mut reply = vec![0; usize::from_le_bytes(length)];
        replies.read_exact(&mut reply).map(|()| reply.len()).unwrap()
    })
}

fn main() {
    let words = Vec::from_iter(std::env::args());
    // SAFETY: the path ends in NUL.
    assert!(!unsafe { dlopen(CString::new(&*words[2]).unwrap().as_ptr(), NOW_AND_GLOBAL) }.is_null());
    python!(c"Py_InitializeEx": fn(c_int) -> (), 0);
    python!(c"PyEval_SaveThread": fn() -> Object,);
    println!("way\tthreads\tbatch\tthousand calls a second");
    for (threads, batch) in [(1, 1), (1, 256), (4, 256)].repeat(3) {
        for way in ["embedded", "processes"] {
            let (request, start, calls) = (request(batch), Barrier::new(threads), CALLS.min(20_000 * batch));
            let work = || {
                let mut ask = if way == "embedded" { embedded() } else { child(&words[1]) };
                let length = ask(&request);
                start.wait();
                let began = Instant::now();
                (0..calls / batch).for_each(|_| assert_eq!(ask(&request), length));
                began.elapsed()
            };
            let slowest = std::thread::scope(|scope| {
                Vec::from_iter((0..threads).map(|_| scope.spawn(work))).into_iter().map(|it| it.join().unwrap()).max()
            });
            println!("{way}\t{threads}\t{batch}\t{:.0}", (threads * calls) as f64 / slowest.unwrap().as_secs_f64() / 1e3);
        }
    }
}
