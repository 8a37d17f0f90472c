//! A wallet process. It has one thread, and descriptors of its own.

use std::cell::RefCell;
use std::os::fd::AsFd;
use std::rc::Rc;
use std::time::Duration;

use anyhow::Result;
use foldhash::{HashMap, HashSet};
use tokio::io::BufReader;
use tokio::net::UnixStream;
use tokio::task::{AbortHandle, LocalSet, spawn_local};

use super::nonce_manager::NonceManagers;
use super::protocol::{Command, Origin, Payment, Setup};
use super::session::{Environment, Session};
use crate::framing::Framed;

/// Results carry their own times, so this adds nothing to a latency.
const REPORT_INTERVAL: Duration = Duration::from_millis(10);
/// This wait counts as latency.
const BATCH_INTERVAL: Duration = Duration::from_millis(1);
const DESCRIPTOR_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// Serves the dispatcher at the other end of the socket that is this process's standard input.
pub fn run_worker() -> Result<()> {
    let socket = std::os::unix::net::UnixStream::from(std::io::stdin().as_fd().try_clone_to_owned()?);
    socket.set_nonblocking(true)?;
    let executor = interlane_runtime::build_batching_executor(BATCH_INTERVAL)?;
    LocalSet::new().block_on(&executor, async { serve_dispatcher(UnixStream::from_std(socket)?).await })
}

/// Returns when the dispatcher closes `socket`.
async fn serve_dispatcher(socket: UnixStream) -> Result<()> {
    let (reader, writer) = socket.into_split();
    let (mut commands, mut reports) = (Framed(BufReader::new(reader)), Framed(writer));
    let Ok(setup) = commands.receive_value::<Setup>().await else { return Ok(()) };
    let worker = Rc::new(Worker {
        environment: Environment::new(&setup)?,
        followers: RefCell::default(),
        unsigned: RefCell::default(),
        nonce_managers: RefCell::default(),
    });
    // Without a free descriptor, commands wait here and not in tasks, which are far larger. The schedule bounds them.
    let (queue_sender, mut queue) = tokio::sync::mpsc::unbounded_channel();
    let receive_commands = async {
        while let Ok(batch) = commands.receive_value::<Vec<Command>>().await {
            for command in batch {
                match command {
                    Command::SetRouting(_) => worker.start_command(command),
                    _ => drop(queue_sender.send(command)),
                }
            }
        }
    };
    let start_commands = async {
        while let Some(command) = queue.recv().await {
            while worker.environment.pool.is_exhausted() {
                tokio::time::sleep(DESCRIPTOR_POLL_INTERVAL).await;
            }
            worker.start_command(command);
        }
    };
    let send_reports = async {
        while reports.send_value(&worker.environment.take_report()).await.is_ok() {
            tokio::time::sleep(REPORT_INTERVAL).await;
        }
    };
    tokio::select! {
        () = receive_commands => Ok(()),
        () = start_commands => Ok(()),
        () = send_reports => Ok(()),
    }
}

struct Worker {
    environment: Environment,
    /// By operation index: the task that waits for its outcome.
    followers: RefCell<HashMap<usize, AbortHandle>>,
    /// The operation indexes of the payments whose preparation has failed.
    unsigned: RefCell<HashSet<usize>>,
    nonce_managers: RefCell<NonceManagers>,
}

impl Worker {
    fn start_command(self: &Rc<Self>, command: Command) {
        let worker = self.clone();
        match command {
            Command::SetRouting(routing) => self.environment.set_routing(routing),
            Command::Send(origin, request) => {
                spawn_local(async move { worker.open_session(origin).send_request(request).await });
            }
            Command::Pay(origin, payment) => {
                spawn_local(async move {
                    if worker.submit_payment(origin, &payment).await {
                        worker.start_follower(origin, payment);
                    }
                });
            }
            Command::Abandon(operation_index) => self.stop_follower(operation_index),
        }
    }

    /// Prepares `payment` unless an earlier attempt has, and sends it. Returns whether a node may have it.
    async fn submit_payment(&self, origin: Origin, payment: &Payment) -> bool {
        let (session, index, sender) =
            (self.open_session(origin), payment.operation_index, (origin.chain, origin.wallet));
        let start_retry_interval =
            || self.environment.report.borrow_mut().attempts.push((index, origin.endpoint_offset));
        if origin.endpoint_offset > 0 && !self.unsigned.borrow_mut().remove(&index) {
            self.environment.count_event("wallet_resends");
            start_retry_interval();
            return session.send_payment(payment).await;
        }
        let nonce_request = self.nonce_managers.borrow_mut().start_payment(sender);
        let is_signed = session.prepare_payment(payment, nonce_request).await;
        start_retry_interval();
        if !is_signed {
            self.unsigned.borrow_mut().insert(index);
        }
        let is_sent = is_signed && session.send_payment(payment).await;
        self.nonce_managers.borrow_mut().finish_payment(sender);
        is_sent
    }

    /// An earlier attempt may be waiting for a hung endpoint, so the new one takes its place.
    fn start_follower(self: &Rc<Self>, origin: Origin, payment: Payment) {
        let (worker, operation_index) = (self.clone(), payment.operation_index);
        self.stop_follower(operation_index);
        let task = spawn_local(async move {
            worker.open_session(origin).follow_payment(&payment).await;
            worker.followers.borrow_mut().remove(&operation_index);
        });
        self.followers.borrow_mut().insert(operation_index, task.abort_handle());
    }

    fn stop_follower(&self, operation_index: usize) {
        if let Some(task) = self.followers.borrow_mut().remove(&operation_index) {
            task.abort();
        }
    }

    fn open_session(&self, origin: Origin) -> Session<'_> {
        Session { environment: &self.environment, origin }
    }
}
