//! Output that may hold text from nodes, contracts or the registry.

use std::fmt::Display;
use std::io::{self, Write};

use interlane_client::text::{escape_json, escape_text, redact_credentials};

/// Prints `text`, which must be escaped already. A reader that has closed the pipe is not an error.
pub fn print_text(text: &str) -> io::Result<()> {
    match writeln!(io::stdout(), "{}", text.trim_end()) {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result,
    }
}

pub fn print_json(json: &serde_json::Value) -> io::Result<()> {
    print_text(&escape_json(&format!("{json:#}")))
}

/// Prints one line on standard error. Unlike `eprintln!` it cannot panic, and so cannot abandon a payment.
pub fn print_diagnostic(line: impl Display) {
    let _ = writeln!(io::stderr(), "{}", escape_text(&redact_credentials(&line.to_string())));
}
