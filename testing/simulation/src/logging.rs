//! Prints the nodes' logs with virtual timestamps, and turns their alarms into failures.

use std::fmt;
use std::sync::Arc;

use interlane_runtime::Runtime;
use interlane_runtime::simulation::START_TIME_MS;
use parking_lot::Mutex;
use tracing::field::Field;
use tracing::subscriber::DefaultGuard;
use tracing::{Event, Subscriber};
use tracing_subscriber::filter::{EnvFilter, LevelFilter};
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};

/// The errors that nodes have logged on this thread, such as a validator's conflicting votes.
pub struct Alarms {
    messages: Arc<Mutex<Vec<String>>>,
    expected_fragments: Mutex<Vec<String>>,
    _subscriber: DefaultGuard,
}

impl Alarms {
    /// Captures this thread's logs until the result is dropped. `RUST_LOG` selects what is printed.
    ///
    /// An error that contains one of `expected_fragments` is no failure.
    pub fn install(runtime: Runtime, expected_fragments: Vec<String>) -> Self {
        let messages = Arc::new(Mutex::new(Vec::new()));
        let filter = EnvFilter::builder().with_default_directive(LevelFilter::OFF.into()).from_env_lossy();
        // The executor logs while it holds its clock's lock, which the timestamp needs.
        let filter = filter.add_directive("commonware_runtime=off".parse().expect("the directive is valid"));
        let printer = tracing_subscriber::fmt::layer()
            .with_writer(std::io::stderr)
            .with_ansi(false)
            .with_timer(VirtualClock(runtime));
        let subscriber = tracing_subscriber::registry()
            .with(printer.with_filter(filter))
            .with(ErrorRecorder(messages.clone()).with_filter(LevelFilter::ERROR));
        Self {
            messages,
            expected_fragments: Mutex::new(expected_fragments),
            _subscriber: tracing::subscriber::set_default(subscriber),
        }
    }

    /// Makes the errors that contain one of `fragments` no failures from now on.
    pub fn expect_errors(&self, fragments: &[&str]) {
        self.expected_fragments.lock().extend(fragments.iter().map(|&fragment| fragment.to_owned()));
    }

    pub fn check(&self) -> anyhow::Result<()> {
        let is_expected =
            |message: &String| self.expected_fragments.lock().iter().any(|fragment| message.contains(fragment));
        let alarm = self.messages.lock().drain(..).find(|message| !is_expected(message));
        alarm.map_or(Ok(()), |message| Err(anyhow::anyhow!("a node logged an error: {message}")))
    }
}

struct VirtualClock(Runtime);

impl FormatTime for VirtualClock {
    fn format_time(&self, writer: &mut Writer<'_>) -> fmt::Result {
        write!(writer, "{:>6} ms", self.0.get_unix_time_ms() - START_TIME_MS)
    }
}

struct ErrorRecorder(Arc<Mutex<Vec<String>>>);

impl<S: Subscriber> Layer<S> for ErrorRecorder {
    fn on_event(&self, event: &Event<'_>, _: Context<'_, S>) {
        let mut message = event.metadata().target().to_owned();
        event.record(&mut |field: &Field, value: &dyn fmt::Debug| message += &format!(" {field}={value:?}"));
        self.0.lock().push(message);
    }
}
