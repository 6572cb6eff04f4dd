use crate::abi::VERSION;

/// A library is compiled by the client, which may have another build than the workers. Only the interface's version
/// protects them from misreading it, and a person must raise that.
#[test]
fn the_interface_does_not_change_unless_its_version_does() {
    let code = include_str!("abi.rs").lines().map(str::trim).filter(|line| !line.starts_with("//"));
    let mix = |hash: u32, byte: u8| hash.wrapping_mul(31).wrapping_add(byte.into());
    assert_eq!(
        (VERSION, code.flat_map(str::bytes).fold(0, mix)),
        (6, 3438071484),
        "abi.rs has changed. If a library that was compiled before would misread it, raise VERSION there and in \
         python/lockstep/compile/host.py. Then record the new pair here."
    );
}
