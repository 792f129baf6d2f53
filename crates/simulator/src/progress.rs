//! Shows a command's progress on standard error, and times its phases.

use std::cell::{Cell, RefCell};
use std::io::Write;
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};

/// The time between two lines of progress if standard error is not a terminal.
pub const LINE_INTERVAL: Duration = Duration::from_secs(5);

/// A progress bar on a terminal, and plain lines elsewhere.
pub struct Progress {
    bar: ProgressBar,
    /// The name and start of each phase.
    phases: RefCell<Vec<(&'static str, Instant)>>,
    last_line_at: Cell<Instant>,
}

impl Progress {
    /// Starts the display.
    #[expect(clippy::new_without_default, reason = "it writes to the terminal")]
    pub fn new() -> Self {
        let style = ProgressStyle::with_template("{prefix:8} {bar:30} {wide_msg}").expect("the template is valid");
        let bar = ProgressBar::new(100).with_style(style).with_finish(ProgressFinish::AndClear);
        Self { bar, phases: RefCell::default(), last_line_at: Cell::new(Instant::now()) }
    }

    /// Ends the current phase and starts the next.
    pub fn start_phase(&self, name: &'static str) {
        self.phases.borrow_mut().push((name, Instant::now()));
        self.bar.set_prefix(name);
        self.bar.set_message("");
        self.bar.set_position(0);
        if self.bar.is_hidden() {
            self.print_line(name);
        }
    }

    /// Shows the state of the current phase.
    pub fn update(&self, percent: f64, message: String) {
        if self.bar.is_hidden() && self.last_line_at.get().elapsed() >= LINE_INTERVAL {
            self.print_line(&message);
        }
        self.bar.set_position(percent as u64);
        self.bar.set_message(message);
    }

    /// Prints a line that stays, after the seconds since the start.
    pub fn print_line(&self, line: &str) {
        self.last_line_at.set(Instant::now());
        let seconds = self.bar.elapsed().as_secs_f64();
        // A closed standard error must not end the run.
        self.bar.suspend(|| _ = writeln!(std::io::stderr(), "[{seconds:6.1} s] {line}"));
    }

    /// Returns the seconds that each phase has taken.
    pub fn list_phase_seconds(&self) -> Vec<(String, f64)> {
        let phases = self.phases.borrow();
        let ends = phases.iter().skip(1).map(|&(_, start)| start).chain([Instant::now()]);
        phases.iter().zip(ends).map(|(&(name, start), end)| (name.into(), (end - start).as_secs_f64())).collect()
    }
}
