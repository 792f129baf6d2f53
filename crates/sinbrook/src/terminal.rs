//! Output that outlasts its reader, as in `sinbrook init | head`.
//!
//! The command still finishes, and has its usual exit status. An export does not use this: it fails if it is truncated.

use std::io::{self, ErrorKind, Write};

/// Replaces the standard macro, which panics if the standard error is a closed pipe.
macro_rules! eprintln {
    ($($argument:tt)*) => {
        _ = std::io::Write::write_fmt(&mut std::io::stderr(), format_args!("{}\n", format_args!($($argument)*)))
    };
}

/// The standard output. It discards what a closed pipe does not take, and returns every other error.
pub struct Stdout;

impl Write for Stdout {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        ignore_broken_pipe(io::stdout().write(bytes), bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        ignore_broken_pipe(io::stdout().flush(), ())
    }
}

fn ignore_broken_pipe<T>(result: io::Result<T>, fallback: T) -> io::Result<T> {
    result.or_else(|error| if error.kind() == ErrorKind::BrokenPipe { Ok(fallback) } else { Err(error) })
}
