//! Runs the program on real processes, as a user would. It also serves as the node program.

use std::path::Path;
use std::process::Output;
use std::time::Duration;

use interlane_launcher::local::{LocalSpec, PortReservation};
use interlane_launcher::monitoring::fetch_metrics;
use interlane_launcher::topology::{HistorySettings, PORTS_PER_NODE, Topology};
use interlane_launcher::{HostDirectory, LogTarget, NodeProcess, PreparedNode, files};
use interlane_rpc_types::{NetworkFile, Role};
use serde_json::Value;
use tokio::process::Command;

const PROGRAM: &str = env!("CARGO_BIN_EXE_interlane-bench");
const WORKLOAD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/smoke.toml");
const TIMEOUT: Duration = Duration::from_secs(300);

/// Two networks at once would overload a machine with two cores.
static NETWORK_LOCK: tokio::sync::Mutex<()> = tokio::sync::Mutex::const_new(());

async fn run_program(directory: &Path, arguments: &[&str]) -> Output {
    let output = Command::new(PROGRAM).current_dir(directory).args(arguments).kill_on_drop(true).output();
    tokio::time::timeout(TIMEOUT, output).await.expect("the program timed out").unwrap()
}

#[track_caller]
fn assert_exit_code(output: &Output, expected: i32) {
    let text = [&output.stderr, &output.stdout].map(|bytes| String::from_utf8_lossy(bytes)).concat();
    assert_eq!(output.status.code(), Some(expected), "{text}");
}

/// Starts the first host of the network that `prepare` wrote to `directory`.
fn start_prepared_nodes(directory: &Path) -> (Vec<PreparedNode>, Vec<NodeProcess>) {
    let topology = Topology::read(&directory.join("topology.toml")).unwrap();
    let network_file = NetworkFile::read(&directory.join("network.json")).unwrap();
    let host_directory = HostDirectory::new(directory).unwrap();
    let nodes = host_directory.configure_nodes(&topology, &topology.hosts[0].name, &network_file).unwrap();
    let processes = nodes.iter().map(|node| NodeProcess::start(PROGRAM.as_ref(), node, LogTarget::File).unwrap());
    let processes = processes.collect();
    (nodes, processes)
}

#[tokio::test]
async fn runs_a_workload_with_faults_and_audits_it() {
    let (_guard, directory) = (NETWORK_LOCK.lock().await, tempfile::tempdir().unwrap());
    let output =
        run_program(directory.path(), &["run", WORKLOAD, "--report", "report.json", "--node-program", PROGRAM]).await;
    assert_exit_code(&output, 0);

    let report: Value = files::read_json(&directory.path().join("report.json")).unwrap();
    let safety = &report["checks"][0];
    assert_eq!([&safety["name"], &safety["level"], &safety["status"]], ["safety", "required", "passed"]);
    assert_eq!(safety["value"], 0.0);
    assert_eq!(report["faults"][1]["effects"]["dropped_base_blocks"], 2.0);
    assert_eq!(report["audit"]["replay"]["messages"]["open"], 0);
    assert_eq!(report["audit"]["skipped_value_count"], 0);
    assert!(report["audit"]["compared_value_count"].as_u64() > Some(1000));
    assert!(std::fs::read_to_string(directory.path().join("report.svg")).unwrap().contains("cross-rollup p99"));
}

#[tokio::test]
async fn checks_balances_while_prices_rise() {
    let (_guard, directory) = (NETWORK_LOCK.lock().await, tempfile::tempdir().unwrap());
    let fees = "--set=fees={min_base_fee=1000, target_gas_per_second=2000000}";
    let arguments = ["run", WORKLOAD, "--report=report.json", "--node-program", PROGRAM, fees];
    assert_exit_code(&run_program(directory.path(), &arguments).await, 0);

    let report: Value = files::read_json(&directory.path().join("report.json")).unwrap();
    assert!(report["max_gas_price"].as_u64() > Some(1000), "{}", report["max_gas_price"]);
    assert_eq!(report["audit"]["skipped_value_count"], 0);
}

#[tokio::test]
async fn reports_the_memory_of_limited_states() {
    let (_guard, directory) = (NETWORK_LOCK.lock().await, tempfile::tempdir().unwrap());
    let arguments = ["run", WORKLOAD, "--report=report.json", "--node-program", PROGRAM, "--data-dir=data"];
    let limit = ["--set=hardware.state_memory_mib=64", "--set=faults=[]"];
    assert_exit_code(&run_program(directory.path(), &[&arguments[..], &limit].concat()).await, 0);

    let report: Value = files::read_json(&directory.path().join("report.json")).unwrap();
    assert!(report["state"]["peak_memory_mib"].as_f64() > Some(0.0), "{}", report["state"]);
    let topology = Topology::read(&directory.path().join("data/topology.toml")).unwrap();
    assert_eq!(topology.settings.rollup.state_memory_bytes, Some(64 << 20));
}

#[tokio::test]
async fn partitions_a_leader_and_an_operator_while_wallets_poll() {
    let (_guard, directory) = (NETWORK_LOCK.lock().await, tempfile::tempdir().unwrap());
    let faults = "--set=faults=[\
        {name='leader', at_s=0, duration_s=3, role='sequencer', target='leader', action='partition', direction='inbound'},\
        {name='operator', at_s=1, duration_s=3, role='operator', target='all', action='partition'}]";
    let arguments = ["run", WORKLOAD, "--report=report.json", "--node-program", PROGRAM, faults];
    let output =
        run_program(directory.path(), &[&arguments[..], &["--set=client.poll_interval_ms=300"]].concat()).await;
    assert_exit_code(&output, 0);

    let report: Value = files::read_json(&directory.path().join("report.json")).unwrap();
    assert!(report["faults"][0]["effects"]["new_epochs"].as_f64() >= Some(1.0), "{}", report["faults"]);
    assert!(report["client_counters"]["status_queries_sent"].as_u64() > Some(0));
}

#[tokio::test]
async fn delays_links_between_zones_for_both_kinds_of_client_through_a_partition() {
    let (_guard, directory) = (NETWORK_LOCK.lock().await, tempfile::tempdir().unwrap());
    for protocol in ["--set=client.protocol=batch", "--set=client.protocol=wallet"] {
        let arguments = [
            ["run", WORKLOAD, "--report=report.json", "--node-program", PROGRAM, protocol].as_slice(),
            &["--set=topology.zones=2", "--set=network={rtt_ms=[[0, 60], [60, 0]], jitter_ms=4}"],
            &["--set=faults=[{name='cut', at_s=1, duration_s=2, role='operator', target='all', action='partition'}]"],
        ]
        .concat();
        let output = run_program(directory.path(), &arguments).await;
        let report: Value = files::read_json(&directory.path().join("report.json")).expect("the run did not finish");
        // How far a round trip exceeds the stated one depends on the machine's speed.
        let checks = report["checks"].as_array().unwrap().iter().filter(|check| check["level"] != "goal");
        let mut misses = checks.filter(|check| check["status"] != "passed" && check["name"] != "field:network.rtt_ms");
        assert_eq!(misses.next(), None, "{output:?}");

        let links = &report["links"];
        assert!(links["round_trips"][0]["achieved_ms"]["p50"].as_f64() >= Some(60.0), "{links}");
        assert!(links["peer_bytes"].as_u64() > Some(0) && links["client_bytes"].as_u64() > Some(0), "{links}");
        // Each of a payment's two chains needs a round trip for its batch or attestations, and one for consensus.
        let latency_ms = report["latency_ms"]["cross"]["p50"].as_f64().unwrap();
        assert!(latency_ms >= report["cross_floor_ms"].as_f64().unwrap() + 120.0, "{latency_ms}");
    }
}

#[tokio::test]
async fn wallets_read_every_outcome_through_faults() {
    let (_guard, directory) = (NETWORK_LOCK.lock().await, tempfile::tempdir().unwrap());
    let arguments =
        ["run", WORKLOAD, "--report=report.json", "--node-program", PROGRAM, "--set=client.protocol=wallet"];
    assert_exit_code(&run_program(directory.path(), &arguments).await, 0);

    let report: Value = files::read_json(&directory.path().join("report.json")).unwrap();
    let operation_count = report["operations"].as_object().unwrap().values().filter_map(Value::as_u64).sum();
    for method in ["eth_fillTransaction", "eth_sendRawTransaction", "eth_getTransactionReceipt"] {
        assert!(report["client_counters"][method].as_u64() >= Some(operation_count), "{}", report["client_counters"]);
    }
    assert!(report["operations"]["refunded"].as_u64() > Some(0), "{}", report["operations"]);
    assert!(report["client_counters"]["wallet_peak_connections"].as_u64() > Some(100));
}

#[tokio::test]
async fn wallets_abandon_payments_whose_deadline_passes_before_they_sign() {
    let (_guard, directory) = (NETWORK_LOCK.lock().await, tempfile::tempdir().unwrap());
    let mut workload: toml::Table = std::fs::read_to_string(WORKLOAD).unwrap().parse().unwrap();
    let stream = workload["streams"][1].as_table_mut().unwrap();
    stream.extend(
        "duplicate_ratio = 1.0\ndeadline_ms = { dist = 'constant', value = 1 }".parse::<toml::Table>().unwrap(),
    );
    // Nodes simulate at their finalized time, so only a payment that waits for an endpoint reverts before it is signed.
    let faults = "faults = [
        { name = 'operators', at_s = 1, duration_s = 2, role = 'operator', target = 'all', action = 'kill' },
        { name = 'verifiers', at_s = 1, duration_s = 2, role = 'verifier', target = 'all', action = 'kill' },
    ]";
    workload.extend(faults.parse::<toml::Table>().unwrap());
    files::write_toml(&directory.path().join("workload.toml"), &workload).unwrap();
    let arguments =
        ["run", "workload.toml", "--report=report.json", "--node-program", PROGRAM, "--set=client.protocol=wallet"];
    assert_exit_code(&run_program(directory.path(), &arguments).await, 0);

    let report: Value = files::read_json(&directory.path().join("report.json")).unwrap();
    for name in ["nonce_repairs", "duplicates_skipped", "duplicates_sent"] {
        assert!(report["client_counters"][name].as_u64() > Some(0), "{}", report["client_counters"]);
    }
}

#[tokio::test]
async fn two_clients_drive_a_prepared_network_once() {
    let (_guard, directory) = (NETWORK_LOCK.lock().await, tempfile::tempdir().unwrap());
    let (directory, ports) = (directory.path(), PortReservation::new().unwrap());
    let hosts = LocalSpec { base_port: ports.base_port(), zone_count: 1, ..LocalSpec::default() }
        .create_topology()
        .unwrap()
        .hosts;
    files::write_toml(&directory.join("hosts.toml"), &Topology { hosts, ..Topology::default() }).unwrap();
    assert_exit_code(
        &run_program(directory, &["prepare", WORKLOAD, "--topology", "hosts.toml", "--data-dir", "."]).await,
        0,
    );
    std::fs::remove_dir_all(directory.join("allocations")).unwrap();
    assert_exit_code(&run_program(directory, &["allocate", WORKLOAD, "--data-dir", "."]).await, 0);

    let _nodes = start_prepared_nodes(directory);

    let coordinator = format!("--coordinator=127.0.0.1:{}", ports.base_port());
    let common = [
        "load",
        WORKLOAD,
        "--network=network.json",
        "--report=report.json",
        "--set=faults=[]",
        "--client-count=2",
        &coordinator,
    ];
    let run_client = async |argument| run_program(directory, &[&common[..], &[argument]].concat()).await;
    let (first, second) = tokio::join!(run_client("--client-index=0"), run_client("--client-index=1"));
    // A client cannot see the exits of processes that it did not start, and a check that is not run is no pass.
    assert_exit_code(&first, 1);
    assert_exit_code(&second, 0);
    let report: Value = files::read_json(&directory.join("report.json")).unwrap();
    let required_checks = report["checks"].as_array().unwrap().iter().filter(|check| check["level"] == "required");
    assert_eq!(
        Vec::from_iter(required_checks.map(|check| [&check["name"], &check["status"]])),
        [
            ["safety", "passed"],
            ["everything-resolves", "passed"],
            ["no-unplanned-exits", "not_run"],
            ["served", "passed"],
            ["runner:unresponsive-nodes", "passed"],
            ["runner:admitted-not-finalized", "passed"],
            ["runner:unreported-results", "passed"]
        ],
        "notes: {}",
        report["notes"]
    );
    assert!(report["offered_tps"].as_f64() > Some(100.0), "the report lacks the operations of one client");

    for (argument, expected) in
        [("--client-index=0", "a run needs a new network"), ("--seed=9", "prepared for other wallets")]
    {
        let output = run_client(argument).await;
        assert_exit_code(&output, 2);
        assert!(String::from_utf8_lossy(&output.stderr).contains(expected));
    }
}

#[tokio::test]
async fn load_audits_a_pruned_network_through_its_archive() {
    let (_guard, directory) = (NETWORK_LOCK.lock().await, tempfile::tempdir().unwrap());
    let (directory, ports) = (directory.path(), PortReservation::new().unwrap());
    let spec = LocalSpec { base_port: ports.base_port(), zone_count: 1, ..LocalSpec::default() };
    let mut hosts = spec.create_topology().unwrap().hosts;
    let archiver_port = hosts[0].nodes.values().max().unwrap() + PORTS_PER_NODE;
    hosts[0].nodes.insert("archiver-0".into(), archiver_port);
    let archive = directory.join("archive");
    std::fs::create_dir(&archive).unwrap();
    let history = HistorySettings {
        retention_ms: Some(1),
        snapshot_interval_ms: Some(1),
        archives: Some([("archiver-0".into(), archive.to_str().unwrap().parse().unwrap())].into()),
        ..HistorySettings::default()
    };
    let mut topology = Topology { hosts, history, ..Topology::default() };
    // The clients compare old blocks of the rollups, so only the log and the batches are pruned.
    topology.settings.rollup.retention_ms = Some(3_600_000);
    files::write_toml(&directory.join("hosts.toml"), &topology).unwrap();
    let workload = [WORKLOAD, "--set=faults=[]", "--set=base_layer.block_time_ms=25"];
    let prepare = [&["prepare", "--topology=hosts.toml", "--data-dir=."], &workload[..]].concat();
    assert_exit_code(&run_program(directory, &prepare).await, 0);

    let (nodes, _processes) = start_prepared_nodes(directory);
    let validator = nodes.iter().find(|node| node.role == Role::Base).unwrap();
    let has_floor = |line: &str| line.strip_prefix("interlane_base_floor_height ").is_some_and(|height| height != "0");
    let floor = async {
        while !fetch_metrics(&validator.metrics_url).await.is_ok_and(|text| text.lines().any(has_floor)) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(TIMEOUT, floor).await.expect("the floor did not move");

    let load = [&["load", "--network=network.json", "--report=report.json", "--archive=archive"], &workload[..]];
    let output = run_program(directory, &load.concat()).await;
    let report: Value = files::read_json(&directory.join("report.json")).unwrap_or_else(|_| panic!("{output:?}"));
    let safety = &report["checks"][0];
    assert_eq!([&safety["name"], &safety["status"]], ["safety", "passed"], "{output:?}");
    assert!(report["audit"]["compared_value_count"].as_u64() > Some(1000));
}

#[tokio::test]
async fn wrong_arguments_are_refused_before_any_node_starts() {
    let directory = tempfile::tempdir().unwrap();
    for (argument, expected) in [
        ("--rate-scale=0", "--rate-scale must be positive"),
        ("--set=wallets", "expected FIELD=VALUE"),
        ("--data-dir=.", "is not empty"),
        ("--node-settings=missing.toml", "missing.toml"),
    ] {
        let output = run_program(
            directory.path(),
            &["run", WORKLOAD, "--report=report.json", "--node-program", PROGRAM, argument],
        )
        .await;
        assert_exit_code(&output, 2);
        assert!(String::from_utf8_lossy(&output.stderr).contains(expected), "{output:?}");
    }
}
