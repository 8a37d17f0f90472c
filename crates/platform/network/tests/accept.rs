//! A listener without file descriptors. The limit applies to the whole process, so this test has its own program.

use std::fs::File;
use std::time::Duration;

use interlane_network::Network;
use interlane_primitives::{NetworkId, NodeKey};
use interlane_runtime::Runtime;
use interlane_wire::log::HasIntactLog;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

#[tokio::test]
async fn a_listener_accepts_again_after_it_has_run_out_of_descriptors() {
    let runtime = Runtime::without_storage();
    let [server, client] =
        [1, 2].map(|byte| Network::new(&runtime, NetworkId::default(), NodeKey::from_secret([byte; 32])));
    server.serve_calls(|_, HasIntactLog| async { Ok(true) });
    let address = server.listen("127.0.0.1:0").unwrap();
    client.set_address(server.node_id(), &address);

    setrlimit(Resource::Nofile, Rlimit { current: Some(128), ..getrlimit(Resource::Nofile) }).unwrap();
    let mut files = Vec::from_iter(std::iter::from_fn(|| File::open("/dev/null").ok()));
    files.pop();
    let _connection = std::net::TcpStream::connect(&address).unwrap();
    // The listener shares this thread, so it tries to accept during the sleep.
    tokio::time::sleep(Duration::from_millis(200)).await;
    assert!(File::open("/dev/null").is_err());
    drop(files);
    assert_eq!(client.call(server.node_id(), &HasIntactLog, Duration::from_secs(60)).await, Ok(true));
}
