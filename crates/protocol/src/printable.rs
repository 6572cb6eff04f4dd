//! Keeps a file's name or a program's words from working the terminal on which they are shown.

/// Escapes every control character but tabs and line feeds. JSON keeps its meaning, since the escapes are its own.
///
/// ```
/// assert_eq!(lockstep_protocol::printable("a\x1b[2J\r\u{9b}\té\n"), "a\\u001b[2J\\u000d\\u009b\té\n");
/// ```
pub fn printable(text: &str) -> String {
    let mut safe = String::with_capacity(text.len());
    for letter in text.chars() {
        if letter.is_control() && !matches!(letter, '\t' | '\n') {
            safe += &format!("\\u{:04x}", u32::from(letter));
        } else {
            safe.push(letter);
        }
    }
    safe
}
